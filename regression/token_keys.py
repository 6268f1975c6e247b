"""A JWKS URL that answers slowly, with keys and tokens for it."""

import base64
import hmac
import json
import subprocess
import time
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

SECRET = b"s" * 32


class KeyServer(HTTPServer):
    """Answers with status 503 while `keys` is None."""

    keys: list[dict[str, str]] | None = None
    failure_count = 0


class KeyHandler(BaseHTTPRequestHandler):
    server: KeyServer

    def log_message(self, *_: object) -> None:
        pass

    def do_GET(self) -> None:
        time.sleep(0.5)
        keys = self.server.keys
        self.send_response(503 if keys is None else 200)
        self.end_headers()
        self.wfile.write(json.dumps({"keys": keys or []}).encode())
        self.server.failure_count += keys is None


def encode_base64(content: bytes) -> str:
    return base64.urlsafe_b64encode(content).decode().rstrip("=")


def create_key(file: Path) -> dict[str, str]:
    """Writes a private RSA key, and returns its public JSON Web Key."""
    subprocess.run(["openssl", "genrsa", "-out", file, "2048"], check=True, capture_output=True)
    modulus = subprocess.check_output(["openssl", "rsa", "-in", file, "-noout", "-modulus"], text=True).strip().removeprefix("Modulus=")
    return {"kty": "RSA", "e": "AQAB", "n": encode_base64(bytes.fromhex(modulus))}


def create_token(key_file: Path | None) -> str:
    """Signs with SECRET if `key_file` is None."""
    claims = {"iss": "application", "aud": "sluice", "tenant": 2, "exp": int(time.time()) + 3600}
    text = ".".join(encode_base64(json.dumps(part).encode()) for part in ({"alg": "RS256" if key_file else "HS256"}, claims))
    signature = (subprocess.check_output(["openssl", "dgst", "-sha256", "-sign", key_file], input=text.encode()) if key_file
                 else hmac.digest(SECRET, text.encode(), "sha256"))
    return f"{text}.{encode_base64(signature)}"
