"""A failure that hides the removal of a user or key prolongs its access by at most --max-credential-staleness.

An edit removes a user from users.json and leaves a syntax error, and the key URL starts to fail. Logins, open sessions and
HTTP requests then get the retryable 57P03. After the repair, only the removed credentials are refused, and the other
sessions continue. CONTROL=1 leaves the file valid and the URL reachable.
"""

import json
import os
import subprocess
import threading
import time
from collections.abc import Callable

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import requests
from harness import BASE_PORT, IS_CONTROL, SecureCluster, create_temp_directory, run_check, wait_until
from token_keys import KeyHandler, KeyServer, create_key, create_token

KEY_PORT = BASE_PORT + 50
STALENESS_SECONDS = 12
FILE_POLL_SECONDS = 0.5
KEY_POLL_SECONDS = 10
TIMEOUT_SECONDS = 60


def classify_outcome(action: Callable[[], object]) -> str:
    try:
        action()
    except (psycopg.Error, PermissionError) as error:
        if "--max-credential-staleness" in str(error):
            assert getattr(error, "sqlstate", None) in (None, "57P03"), error
            return "expired"
        assert any(text in str(error) for text in ("authentication failed", "token is refused", "was removed")), error
        return "refused"
    return "accepted"


class Client:
    """Uses one credential for new logins, for a session that stays open, and over HTTP."""

    def __init__(self, cluster: SecureCluster, user: str, password: str) -> None:
        self.cluster, self.user, self.password = cluster, user, password
        assert wait_until(lambda: classify_outcome(self.sign_in) == "accepted", TIMEOUT_SECONDS), f"{user=} was not loaded"
        self.session = cluster.connect(user=user, password=password)

    def sign_in(self) -> None:
        self.cluster.connect(user=self.user, password=self.password).close()

    def send_request(self) -> None:
        credentials = {"headers": {"Authorization": f"Bearer {self.password}"}} if self.user == "token" else {"auth": (self.user, self.password)}
        reply = requests.post(f"https://127.0.0.1:{self.cluster.http_port}/v1/query", json={"sql": "SELECT 1"},
                              verify=str(self.cluster.security_directory / "ca.crt"), timeout=TIMEOUT_SECONDS, **credentials)
        if not reply.ok:
            assert reply.status_code == (503 if "57P03" in reply.text else 401), reply.text
            raise PermissionError(reply.text)

    def list_outcomes(self) -> set[str]:
        actions = [self.sign_in, self.send_request, *([] if self.session.closed else [lambda: self.session.execute("SELECT 1")])]
        return {classify_outcome(action) for action in actions}


def create_user_client(cluster: SecureCluster, user: str) -> Client:
    command = [cluster.sluice, "security", "set-user", user, "--security-directory", cluster.security_directory]
    return Client(cluster, user, subprocess.check_output(command, text=True).strip())


def check_expiry(clients: dict[str, Client], start_seconds: float, failure_seconds: float) -> list[str]:
    """Checks both bounds. The sources began to fail between `start_seconds` and `failure_seconds`."""
    pending_clients = dict(clients)
    while pending_clients:
        for name, client in list(pending_clients.items()):
            poll_seconds = KEY_POLL_SECONDS if client.user == "token" else FILE_POLL_SECONDS
            is_overdue = time.monotonic() > failure_seconds + poll_seconds + STALENESS_SECONDS
            outcomes = client.list_outcomes()
            # On busy cores, the last successful poll can have begun late or taken long.
            is_early = time.monotonic() < start_seconds + STALENESS_SECONDS / 2
            if (is_overdue and outcomes != {"expired"}) or (is_early and outcomes != {"accepted"}):
                return [f"during the failure: {name=} {is_early=} {is_overdue=} {outcomes=}"]
            if is_overdue:
                del pending_clients[name]
        time.sleep(0.1)
    return []


def find_violations() -> list[str]:
    os.environ["SLUICE_MAX_CREDENTIAL_STALENESS"] = f"{STALENESS_SECONDS}s"
    with create_temp_directory() as directory, KeyServer(("127.0.0.1", KEY_PORT), KeyHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        public_keys = {name: create_key(directory / name) for name in ("removed_key", "kept_key")}
        server.keys = list(public_keys.values())
        (directory / "data/events").mkdir(parents=True)
        pq.write_table(pa.table({"tenant_id": [1]}), directory / "data/events/a.parquet")
        with SecureCluster(directory / "data", "--workers", "0", "--memory", "256MB", "--token-keys", f"http://127.0.0.1:{KEY_PORT}/keys",
                           "--token-issuer", "application", "--token-audience", "sluice") as cluster:
            clients = {name: create_user_client(cluster, name) for name in ("removed_user", "kept_user")}
            clients |= {name: Client(cluster, "token", create_token(directory / name)) for name in public_keys}
            file = cluster.security_directory / "users.json"
            users = json.loads(file.read_text())
            del users["removed_user"]

            def publish_credentials(*, is_valid: bool) -> None:
                server.keys = [public_keys["kept_key"]] if is_valid else None
                file.with_suffix(".edited").write_text(json.dumps(users) + ("" if is_valid else ","))
                file.with_suffix(".edited").rename(file)

            def list_outcomes() -> dict[str, set[str]]:
                return {name: client.list_outcomes() for name, client in clients.items()}

            start_seconds = time.monotonic()
            publish_credentials(is_valid=IS_CONTROL)
            if not IS_CONTROL and (violations := check_expiry(clients, start_seconds, time.monotonic())):
                return violations
            publish_credentials(is_valid=True)
            expected = {name: {"refused" if name.startswith("removed") else "accepted"} for name in clients}
            if not wait_until(lambda: list_outcomes() == expected, TIMEOUT_SECONDS):
                return [f"after the repair: {expected=} actual={list_outcomes()}"]
            return [f"the session of {name} was closed" for name in ("kept_user", "kept_key") if clients[name].session.closed]


run_check(find_violations)
