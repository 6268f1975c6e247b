"""A spill to a full disk gives 53100 although the environment selects translated error texts.

The state directory is a tmpfs in a private mount namespace. The C library's German messages must be installed, which
Debian has in libc-l10n. CONTROL=1 does not set LANGUAGE.
"""

import contextlib
import os
import subprocess
import sys
from pathlib import Path

import duckdb
import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

if os.environ.get("HAS_MOUNT_NAMESPACE") != "1":
    os.execvpe("unshare", ["unshare", "--mount", *([] if os.geteuid() == 0 else ["--map-root-user"]), sys.executable, __file__],
               {**os.environ, "HAS_MOUNT_NAMESPACE": "1"})

SQL = "SELECT count(*) FROM (SELECT DISTINCT md5(id::text) FROM events) names"


def find_violations() -> list[str]:
    Path("/usr/share/locale/de/LC_MESSAGES/libc.mo").stat()
    with create_temp_directory() as root:
        (root / "data" / "events").mkdir(parents=True)
        duckdb.execute(f"COPY (SELECT i AS id FROM range(2000000) r(i)) TO '{root}/data/events/a.parquet'")
        options = ["--workers", "0", "--memory", "256MB", "--max-query-memory", "32MB", "--disk-cache-size", "0"]
        cluster = Cluster(root / "data", *options, env={} if IS_CONTROL else {"LANGUAGE": "de"})
        volume = cluster.state_directory
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "none", str(volume)], check=True)
        try:
            with cluster:
                with open(volume / "filler", "wb", buffering=0) as filler, contextlib.suppress(OSError):
                    while True:
                        filler.write(bytes(65536))
                try:
                    return [f"expected=53100 actual={cluster.run_query(SQL)}"]
                except psycopg.Error as error:
                    print(error.sqlstate, error)
                    return [] if error.sqlstate == "53100" else [f"expected=53100 actual={error.sqlstate} {error}"]
                finally:
                    (volume / "filler").unlink()
        finally:
            subprocess.run(["umount", "--lazy", str(volume)], check=True)
            volume.rmdir()


run_check(find_violations)
