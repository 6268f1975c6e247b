"""Reads the states of a worker's warm-up from its log."""

import re
from datetime import datetime
from pathlib import Path

from harness import wait_until


def read_state_times(log: Path) -> dict[str, float]:
    """Waits for the end of the warm-up, and returns when it reached each of its states."""
    assert wait_until(lambda: "state=READY" in log.read_text(), 240), f"{log=} lacks the end of the warm-up"
    matches = re.findall(r'"time":"([^"]+)".*warm-up has reached state=(\w+)', log.read_text())
    return {state: datetime.fromisoformat(text).timestamp() for text, state in matches}
