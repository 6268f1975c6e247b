"""Clients of both protocols connect to a node whose server.key is an Ed25519, Ed448, RSA, RSA-PSS or EC key.

Each certificate is self-signed. Channel binding is required wherever its signature algorithm defines one. The password
is one that SASLprep maps to nothing. CONTROL=1 uses only RSA, and an ASCII password.
"""

import base64
import ssl
import subprocess
import urllib.request

import psycopg
from harness import IS_CONTROL, SLUICE, Cluster, create_temp_directory, run_check

# The arguments of `openssl req -newkey`, and libpq's channel_binding.
KEY_TYPES = {"rsa:2048": "require"} if IS_CONTROL else {
    "ed25519": "prefer", "ed448": "prefer", "rsa:2048": "require", "rsa-pss": "require",
    "ec -pkeyopt ec_paramgen_curve:secp384r1": "require"}
PASSWORD = "password" if IS_CONTROL else "\u00ad"


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as root:
        (root / "data").mkdir()
        (root / "password").write_text(PASSWORD, encoding="utf-8")
        secrets, certificate = root / "secrets", root / "secrets" / "server.crt"
        subprocess.run([SLUICE, "security", "init", "--security-directory", secrets], check=True)
        password = PASSWORD
        result = subprocess.run([SLUICE, "security", "set-user", "sluice", "--password-file", root / "password",
                                 "--security-directory", secrets], capture_output=True, text=True, check=False)
        if result.returncode != 0:
            violations.append(f"set-user exited with {result.returncode}: {result.stderr[:200]}")
            password = (secrets / "sluice.password").read_text().strip()
        for key_type, channel_binding in KEY_TYPES.items():
            subprocess.run(["openssl", "req", "-x509", "-newkey", *key_type.split(), "-nodes", "-subj", "/CN=localhost",
                            "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", secrets / "server.key", "-out", certificate],
                           capture_output=True, check=True)
            try:
                with Cluster(root / "data", "--workers", "1", "--memory", "256MB", "--security-directory", str(secrets)) as cluster:
                    cluster.connect(password=password, sslmode="verify-full", sslrootcert=certificate,
                                    channel_binding=channel_binding).close()
                    credentials = base64.b64encode(f"sluice:{password}".encode()).decode()
                    request = urllib.request.Request(f"https://127.0.0.1:{cluster.http_port}/v1/status",
                                                     headers={"Authorization": f"Basic {credentials}"})
                    urllib.request.urlopen(request, context=ssl.create_default_context(cafile=certificate)).close()
            except (RuntimeError, OSError, psycopg.Error) as error:
                violations.append(f"{key_type=}: {error}")
    return violations


run_check(find_violations)
