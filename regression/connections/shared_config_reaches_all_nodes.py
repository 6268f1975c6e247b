"""On a TLS cluster, all nodes follow the views, users and limits of an S3 prefix, and report an invalid change."""

import subprocess
import time

import psycopg
from harness import SLUICE, create_temp_directory, run_check, wait_until
from s3_mock import S3Server

TIMEOUT_SECONDS = 60
NODE_COUNTS = {"views": 2, "users": 3, "tenant_limits": 3}


def run_statement(connection: psycopg.Connection, sql: str) -> object:
    """Returns the first value of the result, or the SQLSTATE. A fatal error may have only a message."""
    try:
        return connection.execute(sql, prepare=True).fetchall()[0][0]
    except psycopg.Error as error:
        return error.sqlstate or str(error)


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as directory, S3Server() as server:
        def run_security(*arguments: str) -> str:
            """Edits the local copy of the users, and uploads it."""
            output = subprocess.check_output([SLUICE, "security", *arguments, "--security-directory", str(directory / "secrets"),
                                              "--shared-config", str(directory / "config")], text=True)
            upload_file("users.json", (directory / "config/users.json").read_text())
            return output.strip()

        def upload_file(name: str, content: str) -> None:
            server.objects["config/" + name] = (content.encode(), time.time())

        def check_result(connection: psycopg.Connection, sql: str, expected: object) -> None:
            if not wait_until(lambda: run_statement(connection, sql) == expected, TIMEOUT_SECONDS):
                violations.append(f"{sql}: expected={expected} actual={run_statement(connection, sql)}")

        def check_errors(connection: psycopg.Connection, part: str, pattern: str) -> None:
            check_result(connection, f"SELECT count(*) FROM system.configuration WHERE part = '{part}' "
                                     f"AND coalesce(error_message, '') ~ '{pattern}'", NODE_COUNTS[part])

        server.put_file("a.parquet", {"tenant_id": [1, 2], "amount": [10, 20]})
        upload_file("views/total.sql", "SELECT sum(amount) FROM events")
        run_security("init")
        password = run_security("set-user", "acme", "--tenant", "1")
        tls = {"host": "localhost", "sslmode": "verify-full", "sslrootcert": str(directory / "secrets/ca.crt")}
        with (server.create_cluster("--coordinators", "2", "--security-directory", str(directory / "secrets"),
                                    "--shared-config", "s3://bucket/config", "--refresh-interval", "200ms") as cluster,
              cluster.connect(0, password=(directory / "secrets/sluice.password").read_text().strip(), **tls) as service,
              cluster.connect(1, user="acme", password=password, **tls) as tenant):
            check_result(tenant, "TABLE total", 10)
            upload_file("views/total.sql", "SELECT max(amount) + 1 FROM events")
            check_result(tenant, "TABLE total", "0A000")
            check_result(tenant, "SELECT * FROM total", 11)
            # The other coordinator reloads on its own, and a statement that it prepared before would keep the old type.
            wait_until(lambda: service.execute("SELECT * FROM total", prepare=False).fetchall() == [(21,)], TIMEOUT_SECONDS)
            check_result(service, "TABLE total", 21)
            check_result(tenant, "SELECT count(*) FROM system.configuration", 0)

            upload_file("views/total.sql", "SELECT max(amont) FROM events")
            upload_file("tenant-limits.json", '{"1": {"concurrency": 0}}')
            check_errors(service, "views", "amont")
            check_errors(service, "tenant_limits", "outside the range")
            check_result(tenant, "SELECT * FROM total", 11)
            upload_file("tenant-limits.json", '{"1": {"concurrency": 3}}')
            check_result(service, "SELECT max(concurrency_limit) FROM system.tenants WHERE tenant = '1'", 3)

            del server.objects["config/users.json"]
            check_errors(service, "users", "does not exist")
            check_result(tenant, "SELECT * FROM total", 11)
            run_security("remove-user", "acme")
            check_errors(service, "users", "^$")
            if "was removed" not in (actual := str(run_statement(tenant, "SELECT * FROM total"))) and actual != "28000":
                violations.append(f"a removed user's session returned {actual}")
    return violations


run_check(find_violations)
