#!/usr/bin/env python3
"""Prints the workload's queries in a coordinator's query logs as tab-separated values, with the statement's name for its text."""

import fileinput
import json
import re
from datetime import datetime
from pathlib import Path

COLUMNS = ("tenant", "sqlstate", "attempt_count", "queued_millis", "cpu_millis", "elapsed_millis", "scanned_row_count")


def get_prefix(sql: str) -> str:
    return re.sub(r"(?m)^--.*|\s", "", sql)[:44]


names = {get_prefix(path.read_text()): path.stem for path in (Path(__file__).parent / "workload/queries").iterdir()}
print("time", "name", *COLUMNS, "slowest_worker_id", "wait_millis", sep="\t")
for query in map(json.loads, fileinput.input()):
    if name := names.get(get_prefix(query["sql"][:200])):
        waits = " ".join(f"{reason}={millis}" for reason, millis in query.get("wait_millis", {}).items())
        print(f"{datetime.fromisoformat(query['time']).timestamp():.2f}", name, *(query.get(column) or 0 for column in COLUMNS),
              query.get("slowest_worker_id") or "", waits, sep="\t")
