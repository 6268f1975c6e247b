"""An HTTP proxy in front of a store or a catalog that loses, delays and refuses requests."""

import contextlib
import http.client
import random
import re
import socket
import threading
import time
from collections import Counter
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Self

COMMIT_PATTERN = re.compile(r"PUT .*/v\d+\.metadata\.json|POST .*/tables/\w+")
FAULTS = ("lose_request", "lose_reply", "fail_before", "fail_after", "deliver_late", "delay_reply")
UpstreamResponse = tuple[int, list[tuple[str, str]], bytes]
ERROR_RESPONSE: UpstreamResponse = (503, [("Content-Length", "0")], b"")


class ProxyHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: "FaultProxy"

    def log_message(self, *_: object) -> None:
        pass

    def forward_request(self, body: bytes) -> UpstreamResponse:
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.server.upstream_port, timeout=60)) as upstream:
            upstream.request(self.command, self.path, body or None, {name: value for name, value in self.headers.items() if name != "Expect"})
            response = upstream.getresponse()
            content = response.read()
        headers = [(name, value) for name, value in response.getheaders() if name.lower() != "transfer-encoding"]
        if response.getheader("Content-Length") is None:
            headers.append(("Content-Length", str(len(content))))
        return response.status, headers, content

    def drop_connection(self) -> None:
        self.close_connection = True
        self.connection.shutdown(socket.SHUT_RDWR)

    def do_GET(self) -> None:
        byte_count = int(self.headers.get("Content-Length", 0))
        body = self.rfile.read(byte_count)
        is_commit = COMMIT_PATTERN.fullmatch(f"{self.command} {self.path}") is not None
        fault = self.server.choose_fault(is_commit)
        if self.command == "PUT":
            self.server.written_paths.add(self.path)
        if len(body) < byte_count or fault == "lose_request":
            return self.drop_connection()
        if fault == "deliver_late":
            self.drop_connection()
            delay_seconds = self.server.generator.choice((0.02, 0.1, 0.5, 2, self.server.max_delay_seconds))
            self.server.last_delivery_time = max(self.server.last_delivery_time, time.monotonic() + delay_seconds)
            time.sleep(delay_seconds)
            self.forward_request(body)
            return None
        if is_commit:
            self.server.on_commit("before", body)
        response = ERROR_RESPONSE if fault == "fail_before" else self.forward_request(body)
        if is_commit and response[0] == 200:
            self.server.on_commit("after", body)
        if fault == "lose_reply":
            return self.drop_connection()
        if fault == "delay_reply":
            time.sleep(self.server.generator.random())
        status, headers, content = ERROR_RESPONSE if fault == "fail_after" else response
        self.send_response_only(status)
        for name, value in headers:
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(content)
        return None

    do_HEAD = do_POST = do_PUT = do_DELETE = do_GET


class FaultProxy(ThreadingHTTPServer):
    """A commit gets a fault with `fault_probability`, and another request with a tenth of it."""

    request_queue_size = 512

    def __init__(self, port: int, upstream_port: int, seed: int, max_delay_seconds: float) -> None:
        super().__init__(("127.0.0.1", port), ProxyHandler)
        self.upstream_port, self.max_delay_seconds = upstream_port, max_delay_seconds
        self.generator = random.Random(seed)
        self.fault_probability = 0.0
        self.outage_end_time = 0.0
        self.fault_counts: Counter[str] = Counter()
        self.on_commit: Callable[[str, bytes], None] = lambda *_: None
        self.written_paths: set[str] = set()
        self.last_delivery_time = 0.0

    def choose_fault(self, is_commit: bool) -> str | None:
        if time.monotonic() < self.outage_end_time:
            return "lose_request"
        if self.generator.random() >= self.fault_probability / (1 if is_commit else 10):
            return None
        fault = self.generator.choice(FAULTS)
        self.fault_counts[fault] += is_commit
        return fault

    def __enter__(self) -> Self:
        threading.Thread(target=self.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.server_close()

    def handle_error(self, *_: object) -> None:
        """Ignores the connections that a killed node resets."""
