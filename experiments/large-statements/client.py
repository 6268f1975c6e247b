"""A minimal client of PostgreSQL's simple query protocol, which can also stop reading."""

import socket
import struct

PROTOCOL_VERSION = 196608
CANCEL_REQUEST_CODE = 80877102


class Client:
    def __init__(self, port: int, tenant: str = "") -> None:
        self.address = ("127.0.0.1", port)
        self.socket = socket.create_connection(self.address)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input = self.socket.makefile("rb")
        self.backend_key = b""
        settings = "user\0sluice\0database\0sluice\0" + (f"options\0-c sluice.tenant={tenant}\0" if tenant else "") + "\0"
        self.socket.sendall(struct.pack("!ii", len(settings) + 8, PROTOCOL_VERSION) + settings.encode())
        self.read_answer()

    def send_query(self, statement: str) -> None:
        text = statement.encode() + b"\0"
        self.socket.sendall(b"Q" + struct.pack("!i", len(text) + 4) + text)

    def read_answer(self) -> str:
        """Returns the error if there is one, and otherwise the first value of the first row."""
        answer = ""
        while True:
            kind, length = struct.unpack("!ci", self.input.read(5))
            body = self.input.read(length - 4)
            if kind == b"Z":
                return answer
            if kind == b"K":
                self.backend_key = body
            elif kind == b"D" and not answer:
                answer = body[6 : 6 + min(struct.unpack("!i", body[2:6])[0], 100)].decode(errors="replace")
            elif kind == b"E":
                fields = {field[:1]: field[1:].decode() for field in body.split(b"\0")}
                answer = f"ERROR {fields[b'C']} {fields[b'M']}"

    def run_query(self, statement: str) -> str:
        self.send_query(statement)
        return self.read_answer()

    def cancel_query(self, address: tuple[str, int] | None = None) -> None:
        with socket.create_connection(address or self.address) as connection:
            connection.sendall(struct.pack("!ii", len(self.backend_key) + 8, CANCEL_REQUEST_CODE) + self.backend_key)
