"""A scan whose buffers fit in an empty pool, but not beside the rest of its own query, succeeds or fails with 53200 without a long wait.

Each ZSTD column with pages of 8 MB reserves 9 MB, and the query also holds several strings of 1 MB. CONTROL=1 reads fewer columns.
"""

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ROW_COUNT = 1_000_000
COLUMN_COUNT = 3 if IS_CONTROL else 7


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({f"c{index}": np.arange(ROW_COUNT) // 1000 for index in range(COLUMN_COUNT)}), data / "events/0.parquet",
                       use_dictionary=False, compression="zstd", compression_level=9, data_page_size=64 << 20,
                       max_rows_per_page=ROW_COUNT, row_group_size=ROW_COUNT)
        with (Cluster(data, "--workers", "1", "--threads", "1", "--memory", "128MB", "--disk-cache-size", "0") as cluster,
              cluster.connect(options="-c statement_timeout=9s") as connection):
            for string_count in range(5, 14):
                strings = ", ".join(f"(SELECT string_agg(repeat('x', 1000), '') FROM generate_series({start}, 1000))" for start in range(string_count))
                maximums = ", ".join(f"max(c{index} + {string_count})" for index in range(COLUMN_COUNT))
                try:
                    connection.execute(f"SELECT {maximums}, {strings} FROM events")
                except psycopg.Error as error:
                    if error.sqlstate != "53200":
                        return [f"{string_count=} sqlstate={error.sqlstate} {error}"]
            return []


run_check(find_violations)
