"""The view sales.price reads sales.rates. For a bound user that table is hidden, so the view silently reads public.rates."""

import subprocess

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, SLUICE, Cluster, create_temp_directory, run_check


def find_violations() -> list[str]:
    with create_temp_directory() as root:
        for name, rate in {"main/other" if IS_CONTROL else "main/rates": 5, "sales/rates": 777}.items():
            (root / name).mkdir(parents=True)
            pq.write_table(pa.table({"rate": [rate]}), root / name / "part.parquet")
        (root / "sales.price.sql").write_text("SELECT rate FROM rates")
        security = ["--security-directory", str(root / "secrets")]
        subprocess.run([SLUICE, "security", "init", *security], check=True, capture_output=True)
        password = subprocess.run([SLUICE, "security", "set-user", "bound", "--tenant", "2", *security],
                                  check=True, capture_output=True, text=True, stdin=subprocess.DEVNULL).stdout.split()[-1]
        with (Cluster(root / "main", "--workers", "0", "--schemas", f"sales={root}/sales", "--views", str(root),
                      "--shared-tables", "rates,other", *security) as cluster,
              cluster.connect(user="bound", password=password) as connection):
            try:
                return [f"sales.price: expected=42P01 actual={connection.execute('SELECT * FROM sales.price').fetchall()}"]
            except psycopg.errors.UndefinedTable:
                return []


run_check(find_violations)
