"""`cluster restart` accepts a coordinator whose S3 endpoint is trusted only through its --java-options, or their argument file.

CONTROL=1 serves the same bucket over HTTP.
"""

import socket
import ssl
import subprocess

from harness import IS_CONTROL, Cluster, create_temp_directory, run_check
from s3_mock import S3_PORT, S3Server


class TlsS3Server(S3Server):
    context: ssl.SSLContext | None = None

    def get_request(self) -> tuple[socket.socket, object]:
        connection, address = super().get_request()
        return (self.context.wrap_socket(connection, server_side=True, do_handshake_on_connect=False) if self.context else connection), address


def check_restart(option: str) -> list[str]:
    with Cluster("s3://bucket/data", "--s3-endpoint", f"{'http' if IS_CONTROL else 'https'}://127.0.0.1:{S3_PORT}", "--s3-region", "us-east-1",
                 "--workers", "1", "--memory", "256MB", f"--java-options={option}",
                 env={"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}) as cluster:
        assert cluster.run_query("SELECT sum(value) FROM events") == [(30,)]
        try:
            cluster.run_command("restart", "--node", "coordinator-1")
        except RuntimeError as error:
            return [" ".join(str(error).split())[:600]]
        assert cluster.run_query("SELECT sum(value) FROM events") == [(30,)]
        return []


def find_violations() -> list[str]:
    with create_temp_directory() as root, TlsS3Server() as server:
        for command in ("openssl req -x509 -newkey rsa:2048 -nodes -keyout s3.key -out s3.crt -days 2 -subj /CN=s3 -addext subjectAltName=IP:127.0.0.1",
                        "keytool -importcert -noprompt -file s3.crt -keystore trust.jks -storetype JKS -storepass changeit"):
            subprocess.run(command.split(), cwd=root, check=True, capture_output=True)
        if not IS_CONTROL:
            server.context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            server.context.load_cert_chain(root / "s3.crt", root / "s3.key")
        server.put_file("a.parquet", {"tenant_id": [1, 2], "value": [10, 20]})
        option = f"-Djavax.net.ssl.trustStore={root}/trust.jks"
        (root / "jvm.args").write_text(f"# The store of the S3 endpoint\n-XX:TieredStopAtLevel=1 -Djavax.net.ssl.trustStore='{root}/trust.jks'\n")
        (root / "jvm.options").write_text(option)
        return check_restart(option) + check_restart(f"@{root}/jvm.args") + check_restart(f"-XX:VMOptionsFile={root}/jvm.options")


run_check(find_violations)
