"""Fails if this bug returns: after `sluice aot-cache`, a small node exceeds the bound of 1.1 times --memory plus 200 MB.

Trigger: the installation steps of docs/deploying.md, which include `aot-cache`. One `cluster start --profile small`
creates the same cache. A node of 128 MB with TLS then runs ordinary queries on S3,
without a fault. Other settings are the defaults.
Expected: a peak resident size of at most 340.8 MB, which holds without the cache.
CONTROL=1 creates no cache.
"""

import os
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
from harness import IS_CONTROL, SLUICE, Cluster, create_temp_directory, run_check
from s3_mock import S3_PORT, S3Server

MEMORY_MEGABYTES, ROW_COUNT, CLIENT_COUNT, STATEMENT_COUNT = 128, 60_000, 3, 490
LIMIT_MEGABYTES = 1.1 * MEMORY_MEGABYTES + 200
ENVIRONMENT = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_REGION": "us-east-1",
               "AWS_EC2_METADATA_DISABLED": "true"}
FORMATS = ["text", "csv", "binary", "arrow", "parquet"]
STATEMENTS = [
    "SELECT page, count(DISTINCT user_id), sum(id * 0.01) FROM events WHERE tenant_id = 1 GROUP BY 1 ORDER BY 2 LIMIT 9",
    "SELECT max(n) FROM (SELECT rank() OVER (PARTITION BY page ORDER BY md5(id::text)) AS n FROM events) ranks",
    "SELECT count(*), max(a.page || b.page) FROM events a JOIN events b ON a.id = b.id + 1",
    "SELECT date_trunc('day', to_timestamp(id * 10)), percentile_cont(0.5) WITHIN GROUP (ORDER BY id) FROM events"
    " GROUP BY ROLLUP (1)",
    "SELECT jsonb_build_object('page', page) ->> 'page', string_agg(id::text, ',') FROM events WHERE page ~ '7$'"
    " GROUP BY 1",
    "SELECT a.page, b.id FROM events a ASOF JOIN events b ON a.user_id = b.user_id AND a.id > b.id"
    ' ORDER BY a.page COLLATE "en-x-icu", 2 LIMIT 5000',
    "SELECT count(*) FROM information_schema.columns, system.nodes",
]


def install_program(directory: Path) -> str:
    """Copies the program without its class cache, and returns the path of the copy's command."""
    options = subprocess.check_output([SLUICE, "node", "--data", str(directory), "--print-jvm-options"], text=True,
                                      stderr=subprocess.DEVNULL)
    shutil.copytree(Path(options.splitlines()[-1].split(":")[0]).parent, directory / "lib")
    shutil.copytree(Path(SLUICE).parent, directory / "bin")
    return str(directory / "bin/sluice")


def run_statement(cluster: Cluster, index: int) -> None:
    sql, result_format = STATEMENTS[index % len(STATEMENTS)], FORMATS[index % len(FORMATS)]
    with cluster.connect() as connection, connection.cursor().copy(
            f"COPY ({sql}) TO STDOUT (FORMAT {result_format})") as copy:
        list(copy)


def find_violations() -> list[str]:
    os.environ.update(ENVIRONMENT)
    with create_temp_directory() as directory, S3Server() as server:
        sluice = install_program(directory)
        if not IS_CONTROL:
            subprocess.run([sluice, "aot-cache"], check=True, capture_output=True)
        secrets = str(directory / "secrets")
        subprocess.run([sluice, "security", "init", "--security-directory", secrets], check=True, capture_output=True)
        os.environ["PGPASSWORD"] = Path(secrets, "sluice.password").read_text().strip()
        ids = range(ROW_COUNT)
        server.put_file("a.parquet", {"tenant_id": [1] * ROW_COUNT, "id": list(ids), "user_id": [i % 5003 for i in ids],
                                      "page": pa.array([f"/page/{i % 1500}" for i in ids])}, upload_time=0)
        with Cluster("s3://bucket/data", "--s3-endpoint", f"http://127.0.0.1:{S3_PORT}", "--workers", "0",
                     "--memory", f"{MEMORY_MEGABYTES}MB", "--threads", "4", "--security-directory", secrets,
                     sluice=sluice) as cluster:
            process_directory = Path(f"/proc/{cluster.list_nodes()[0]['pid']}")
            with ThreadPoolExecutor(CLIENT_COUNT) as executor:
                list(executor.map(run_statement, [cluster] * STATEMENT_COUNT, range(STATEMENT_COUNT)))
            status = (process_directory / "status").read_text()
    peak_megabytes, anonymous_megabytes = (int(re.search(rf"{name}:\s+(\d+)", status)[1]) >> 10
                                           for name in ("VmHWM", "RssAnon"))
    summary = f"{peak_megabytes=} {anonymous_megabytes=} limit_megabytes={LIMIT_MEGABYTES}"
    print(summary)
    return [summary] if peak_megabytes > LIMIT_MEGABYTES else []


run_check(find_violations)
