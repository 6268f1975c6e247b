"""The keys of a JWKS URL rotate without a restart, outlast an outage of the URL, and never include a symmetric one.

A session whose key was removed during a pause of its coordinator runs no further statement, although the URL answers slowly.
"""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import BASE_PORT, SecureCluster, create_temp_directory, run_check, wait_until
from token_keys import SECRET, KeyHandler, KeyServer, create_key, create_token, encode_base64

KEY_PORT = BASE_PORT + 50
TIMEOUT_SECONDS = 60


def list_accepted_tokens(cluster: SecureCluster, tokens: dict[str, str]) -> list[str]:
    names = []
    for name, token in tokens.items():
        try:
            with cluster.connect(user="token", password=token) as connection:
                assert connection.execute("SELECT tenant_id FROM events").fetchall() == [(2,)]
                names.append(name)
        except psycopg.Error as error:
            assert "the token is refused" in str(error), error
    return names


def is_accepted_after_pause(cluster: SecureCluster, server: KeyServer, token: str) -> bool:
    process_id = cluster.list_nodes("coordinator")[0]["pid"]
    with cluster.connect(user="token", password=token) as connection, ThreadPoolExecutor(1) as executor:
        os.kill(process_id, signal.SIGSTOP)
        server.keys = []
        result = executor.submit(connection.execute, "SELECT 1")
        time.sleep(2)
        os.kill(process_id, signal.SIGCONT)
        return "the token is refused" not in str(result.exception(TIMEOUT_SECONDS))


def find_violations() -> list[str]:
    with create_temp_directory() as directory, KeyServer(("127.0.0.1", KEY_PORT), KeyHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        (directory / "data/events").mkdir(parents=True)
        pq.write_table(pa.table({"tenant_id": [1, 2]}), directory / "data/events/part.parquet")
        keys = {name: create_key(directory / name) for name in ("first", "second")}
        tokens = {name: create_token(directory / name) for name in keys} | {"symmetric": create_token(None)}
        server.keys = [keys["first"], {"kty": "oct", "k": encode_base64(SECRET)}]
        with SecureCluster(directory / "data", "--workers", "1", "--memory", "256MB", "--token-keys", f"http://127.0.0.1:{KEY_PORT}/keys",
                           "--token-issuer", "application", "--token-audience", "sluice") as cluster:
            actual = [list_accepted_tokens(cluster, tokens)]
            server.keys = None
            assert wait_until(lambda: server.failure_count > 0, TIMEOUT_SECONDS)
            time.sleep(1)
            actual.append(list_accepted_tokens(cluster, tokens))
            server.keys = [keys["second"]]
            wait_until(lambda: "second" in list_accepted_tokens(cluster, tokens), TIMEOUT_SECONDS)
            actual.append(list_accepted_tokens(cluster, tokens))
            if is_accepted_after_pause(cluster, server, tokens["second"]):
                return ["a session ran a statement after its key was removed during a pause"]
    expected = [["first"], ["first"], ["second"]]
    return [] if actual == expected else [f"accepted tokens at the start, in an outage and after a rotation: {expected=} {actual=}"]


run_check(find_violations)
