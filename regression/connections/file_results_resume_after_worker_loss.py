"""An Arrow or Parquet result waits for its reader, and a sorted one resumes byte for byte when its worker is killed."""

import os
import signal

import pyarrow as pa
import pyarrow.parquet as pq
import requests
from harness import Cluster, create_temp_directory, run_check

ROW_COUNT = 1_500_000
QUERY = "SELECT n, md5(n::text) AS digest, nullif(n % 5, 0) AS remainder FROM events ORDER BY n"


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as directory:
        (directory / "events").mkdir()
        pq.write_table(pa.table({"n": range(ROW_COUNT)}), directory / "events/part.parquet")
        with Cluster(directory, "--workers", "3", "--memory", "512MB") as cluster:
            url = f"http://127.0.0.1:{cluster.http_port}/v1/query"
            for format_name in ("arrow", "parquet"):
                body = {"sql": QUERY, "format": format_name, "settings": {"sluice.partition_count": 1}}
                expected = requests.post(url, json=body, timeout=120).content
                with requests.post(url, json=body, stream=True, timeout=120) as response:
                    first_bytes = response.raw.read(1000)
                    status_url = f"{url}/{response.headers['Sluice-Query-Id']}"
                    status = requests.get(status_url, timeout=60).json()
                    if status["state"] != "running":
                        violations.append(f"{format_name}: an unread query has state={status['state']}")
                    worker = next(node for node in cluster.list_nodes("worker") if node["node_id"] == status["worker_ids"][0])
                    os.kill(worker["pid"], signal.SIGKILL)
                    if first_bytes + response.raw.read() != expected:
                        violations.append(f"{format_name}: the resumed result differs")
                if (attempt_count := requests.get(status_url, timeout=60).json()["attempt_count"]) < 2:
                    violations.append(f"{format_name}: attempt_count={attempt_count}")
    return violations


run_check(find_violations)
