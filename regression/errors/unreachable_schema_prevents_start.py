"""Expected failure: a coordinator does not start while the catalog of one of its schemas is down, although `--data` is readable.

CONTROL=1 starts that catalog.
"""

import contextlib

import pyarrow as pa
import pyarrow.parquet as pq
from cloud_mocks import CATALOG_URL, NODE_CREDENTIALS, CatalogServer
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check


def find_violations() -> list[str]:
    with create_temp_directory() as data, CatalogServer({}) if IS_CONTROL else contextlib.nullcontext():
        (data / "events").mkdir()
        pq.write_table(pa.table({"amount": [5]}), data / "events/1.parquet")
        try:
            with Cluster(data, "--workers", "0", "--schemas", f"crm={CATALOG_URL}?namespace=db", env=NODE_CREDENTIALS) as cluster:
                actual = cluster.run_query("SELECT amount FROM events")
        except RuntimeError as error:
            if CATALOG_URL.removeprefix("iceberg+") not in str(error):
                raise
            return ["the cluster did not start"]
    return [] if actual == [(5,)] else [f"expected=5 {actual=}"]


run_check(find_violations)
