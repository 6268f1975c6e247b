"""A statement that has waited for a paused coordinator does not run for a user who was removed during the pause.

CONTROL=1 removes each user 3 s before its statement, without a pause.
"""

import contextlib
import os
import signal
import subprocess
import time

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, SLUICE, SecureCluster, create_temp_directory, run_check, wait_until

USER_NAMES = [f"analyst{index}" for index in range(5)]


def run_security_command(cluster: SecureCluster, verb: str, user_name: str) -> str:
    command = [SLUICE, "security", verb, user_name, "--security-directory", str(cluster.security_directory)]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def open_session(cluster: SecureCluster, user_name: str) -> psycopg.Connection:
    password = run_security_command(cluster, "set-user", user_name).split()[-1]
    sessions = []

    def try_connect() -> bool:
        with contextlib.suppress(psycopg.OperationalError):
            sessions.append(cluster.connect(user=user_name, password=password))
        return bool(sessions)

    if not wait_until(try_connect, 30):
        raise RuntimeError(f"{user_name=} could not sign in within 30 s")
    return sessions[0]


def is_served_after_removal(cluster: SecureCluster, process_id: int, user_name: str) -> bool:
    with contextlib.closing(open_session(cluster, user_name)) as session:
        if not IS_CONTROL:
            os.kill(process_id, signal.SIGSTOP)
        run_security_command(cluster, "remove-user", user_name)
        time.sleep(3)
        try:
            session.pgconn.send_query(b"SELECT count(*) FROM events")
            os.kill(process_id, signal.SIGCONT)
            return session.pgconn.get_result().status == psycopg.pq.ExecStatus.TUPLES_OK
        except psycopg.OperationalError:
            return False


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"tenant_id": [1]}), data / "events/a.parquet")
        with SecureCluster(data, "--workers", "0", "--memory", "256MB") as cluster:
            process_id = cluster.list_nodes()[0]["pid"]
            return [f"the removed {user_name=} got rows" for user_name in USER_NAMES
                    if is_served_after_removal(cluster, process_id, user_name)]


run_check(find_violations)
