"""Reads the states of a worker's warm-up from its log, and measures its duration from outside."""

import re
import socket
import time
from collections.abc import Callable
from datetime import datetime
from pathlib import Path

from harness import wait_until

# docs/storage.md, "Warm-up"
MIN_WARM_UP_SECONDS = 5


def read_state_times(log: Path) -> dict[str, float]:
    """Waits for the end of the warm-up, and returns when it reached each of its states."""
    assert wait_until(lambda: "state=READY" in log.read_text(), 240), f"{log=} lacks the end of the warm-up"
    matches = re.findall(r'"time":"([^"]+)".*warm-up has reached state=(\w+)', log.read_text())
    return {state: datetime.fromisoformat(text).timestamp() for text, state in matches}


def is_port_open(port: int) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


def measure_warm_up(internal_port: int, start_time: float, is_ready: Callable[[], object]) -> float:
    """Returns an upper bound of the seconds from the opening of a node's internal port to its readiness."""
    deadline = start_time + 120
    while (probe_time := time.monotonic()) < deadline and not is_port_open(internal_port):
        start_time = probe_time
        time.sleep(0.1)
    assert wait_until(is_ready, 240), f"the node with {internal_port=} did not become ready"
    return time.monotonic() - start_time
