"""With TLS, a node logs the protocol version of a peer of another release, and still sends that peer its own.

The script is the peer. Like a node, it sends its handshake frame together with the last TLS handshake message.
CONTROL=1 sends the frame only after the node's has arrived.
"""

import contextlib
import socket
import ssl
import struct
import subprocess
from pathlib import Path

from harness import BASE_PORT, IS_CONTROL, SLUICE, Cluster, create_temp_directory, run_check, wait_until

HANDSHAKE_PREFIX = b"\0SLCE"
PEER_VERSION = 1


def compute_crc32c(content: bytes) -> int:
    checksum = 0xFFFFFFFF
    for byte in content:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x82F63B78 if checksum & 1 else 0)
    return checksum ^ 0xFFFFFFFF


def exchange_handshakes(secrets: Path, port: int) -> bytes:
    """Returns the plaintext that the node sends before it closes the link."""
    context = ssl.create_default_context(cafile=secrets / "ca.crt")
    context.verify_flags = ssl.VERIFY_DEFAULT
    context.load_cert_chain(secrets / "node.crt", secrets / "node.key")
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    tls = context.wrap_bio(incoming, outgoing, server_hostname="localhost")
    body = HANDSHAKE_PREFIX + struct.pack("!i", PEER_VERSION)
    frame = struct.pack("!iI", len(body), compute_crc32c(body)) + body
    received = b""
    with socket.create_connection(("127.0.0.1", port), timeout=60) as connection, contextlib.suppress(ConnectionError):
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                tls.do_handshake()
                if frame and not IS_CONTROL:
                    frame = frame[tls.write(frame):]
                received += tls.read()
                if frame:
                    frame = frame[tls.write(frame):]
            connection.sendall(outgoing.read())
            if not (ciphertext := connection.recv(65536)):
                break
            incoming.write(ciphertext)
    return received


def find_violations() -> list[str]:
    with create_temp_directory() as root:
        (root / "data").mkdir()
        subprocess.run([SLUICE, "security", "init", "--security-directory", root / "secrets"], check=True)
        with Cluster(root / "data", "--workers", "1", "--memory", "256MB", "--security-directory", str(root / "secrets")) as cluster:
            received = exchange_handshakes(root / "secrets", BASE_PORT + 10)
            if received[8:13] != HANDSHAKE_PREFIX:
                return [f"the node sent no handshake frame: {received=}"]
            message = f"peer has protocol_version={PEER_VERSION}, expected_version={int.from_bytes(received[13:17])}"
            log_file = cluster.state_directory / "coordinator-1" / "node.log"
            return [] if wait_until(lambda: message in log_file.read_text(), 30) else [f"the log lacks {message=}"]


run_check(find_violations)
