"""A member of a list's structs, or the value of a map, keeps its type although one file declares another and has only
NULLs there.

CONTROL=1 declares the same type in both files.
"""

from datetime import timedelta
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

EXPECTED_BY_QUERY = {
    "SELECT max(step.duration)::text FROM jobs, unnest(steps) step": "100:00:00",
    "SELECT max(weights['net'])::text FROM parcels": "100",
}


def write_column(path: Path, name: str, values: list, column_type: pa.DataType, **options: bool) -> None:
    path.parent.mkdir(exist_ok=True)
    pq.write_table(pa.table({name: pa.array(values, column_type)}), path, **options)


def find_violations() -> list[str]:
    numbers = (9, 20, 100)
    with create_temp_directory() as data:
        write_column(data / "jobs/1.parquet", "steps", [[{"duration": timedelta(hours=number)}] for number in numbers],
                     pa.list_(pa.struct([("duration", pa.duration("us"))])))
        write_column(data / "jobs/2.parquet", "steps", [[{"duration": None}], []],
                     pa.list_(pa.struct([("duration", pa.duration("us") if IS_CONTROL else pa.float64())])))
        write_column(data / "parcels/1.parquet", "weights", [[("net", number)] for number in numbers],
                     pa.map_(pa.string(), pa.int64()))
        write_column(data / "parcels/2.parquet", "weights", [[("net", None)]],
                     pa.map_(pa.string(), pa.int64() if IS_CONTROL else pa.string()), write_statistics=False)
        with Cluster(data, "--workers", "1", "--memory", "512MB") as cluster:
            return [f"{sql}: expected={expected} actual={actual}" for sql, expected in EXPECTED_BY_QUERY.items()
                    if (actual := cluster.run_query(sql)[0][0]) != expected]


run_check(find_violations)
