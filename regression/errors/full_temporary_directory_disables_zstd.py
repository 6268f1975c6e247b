"""An Iceberg table with zstd manifests is readable although the temporary directory was full when the node first met
it.

The directory is a tmpfs in a private mount namespace. CONTROL=1 does not fill it.
"""

import contextlib
import os
import subprocess
import sys
import time

import psycopg
import pyarrow as pa
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until
from pyiceberg.catalog.sql import SqlCatalog

if os.environ.get("HAS_MOUNT_NAMESPACE") != "1":
    os.execvpe("unshare", ["unshare", "--mount", *([] if os.geteuid() == 0 else ["--map-root-user"]), sys.executable, __file__],
               {**os.environ, "HAS_MOUNT_NAMESPACE": "1"})


def find_violations() -> list[str]:
    with create_temp_directory() as root:
        (root / "data").mkdir()
        catalog = SqlCatalog("test", uri=f"sqlite:///{root}/catalog.db", warehouse=f"file://{root}/warehouse")
        catalog.create_namespace("test")
        volume = root / "volume"
        volume.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "none", str(volume)], check=True)
        # The default temporary directory may hold this script's other files, so the node's is moved instead of covered.
        options = ["--workers", "0", "--memory", "256MB", "--refresh-interval", "1s", f"--java-options=-Djava.io.tmpdir={volume}"]
        try:
            with Cluster(root / "data", *options) as cluster:
                def read_sum() -> object:
                    try:
                        return cluster.run_query("SELECT sum(amount) FROM events")[0][0]
                    except psycopg.Error as error:
                        return f"sqlstate={error.sqlstate} {error.diag.message_primary}"

                with open(volume / "filler", "wb", buffering=0) as filler, contextlib.suppress(OSError):
                    while not IS_CONTROL:
                        filler.write(bytes(4096))
                rows = pa.table({"tenant_id": [1, 2], "amount": [3, 4]})
                catalog.create_table("test.events", rows.schema, location=f"file://{root}/data/events",
                                     properties={"write.avro.compression-codec": "zstd"}).append(rows)
                time.sleep(6)
                (volume / "filler").unlink()
                return [] if wait_until(lambda: read_sum() == 7, 10) else [f"10 s after the space was freed: expected=7 actual={read_sum()}"]
        finally:
            subprocess.run(["umount", "--lazy", str(volume)], check=True)


run_check(find_violations)
