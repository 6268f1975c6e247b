"""The disk tier serves a local --data after a reboot.

The script re-executes under unshare(1), and mounts another /proc/sys/kernel/random/boot_id. CONTROL=1 keeps the boot id.
"""

import hashlib
import os
import re
import subprocess
import sys
import time
import urllib.request
import uuid

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

ROW_COUNT = 400_000
# No encoding stores an MD5 digest in fewer bytes.
DIGEST_BYTES = 16

if os.environ.get("HAS_MOUNT_NAMESPACE") != "1":
    os.execvpe("unshare", ["unshare", "--mount", *([] if os.geteuid() == 0 else ["--map-root-user"]), sys.executable, __file__],
               {**os.environ, "HAS_MOUNT_NAMESPACE": "1"})


def find_violations() -> list[str]:
    with create_temp_directory() as root:
        table_file = root / "data" / "events" / "a.parquet"
        table_file.parent.mkdir(parents=True)
        payloads = [hashlib.md5(str(index).encode()).hexdigest() for index in range(ROW_COUNT)]
        pq.write_table(pa.table({"tenant_id": [1] * ROW_COUNT, "payload": payloads}), table_file)
        with Cluster(root / "data", "--workers", "0", "--memory", "512MB") as cluster:
            def read_metric(name: str) -> float:
                text = urllib.request.urlopen(f"http://127.0.0.1:{cluster.http_port}/metrics").read().decode()
                return float(re.search(rf"^{name} (\S+)", text, re.MULTILINE).group(1))

            def scan_table() -> None:
                assert cluster.run_query("SELECT max(payload) FROM events") == [(max(payloads),)]

            scan_table()
            assert wait_until(lambda: read_metric("sluice_disk_cache_bytes") > DIGEST_BYTES * ROW_COUNT, 60), "the disk tier stayed empty"
            time.sleep(2)
            if not IS_CONTROL:
                (root / "boot_id").write_text(f"{uuid.uuid4()}\n")
                subprocess.run(["mount", "--bind", str(root / "boot_id"), "/proc/sys/kernel/random/boot_id"], check=True)
            cluster.run_command("restart", "--node", "node-1")
            scan_table()
            read_bytes, file_bytes = read_metric("sluice_storage_read_bytes_total"), table_file.stat().st_size
            return [f"after the restart the scan read storage_bytes={read_bytes:.0f} of file_bytes={file_bytes}, and "
                    f"disk_tier_bytes={read_metric('sluice_disk_cache_read_bytes_total'):.0f}"] if read_bytes > file_bytes / 2 else []


run_check(find_violations)
