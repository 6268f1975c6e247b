"""Results that expressions keep for each dictionary code fail no query that fits without them.

30 expressions read a column of 200,000 strings, so their tables would take 54 MB on each thread. CONTROL=1 sets no limit.
"""

import psycopg
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ROW_COUNT, VALUE_COUNT, EXPRESSION_COUNT, EXECUTION_COUNT = 1_000_000, 200_000, 30, 5
SQL = "SELECT " + ", ".join(f"sum(strpos(url, '{index}'))" for index in range(EXPRESSION_COUNT)) + " FROM visits"


def find_violations() -> list[str]:
    urls = pa.array([f"u{index * 7919 % VALUE_COUNT}" for index in range(ROW_COUNT)])
    expected_rows = [tuple(pc.sum(pc.find_substring(urls, str(index))).as_py() + ROW_COUNT for index in range(EXPRESSION_COUNT))]
    with create_temp_directory() as data:
        (data / "visits").mkdir()
        pq.write_table(pa.table({"tenant_id": [1] * ROW_COUNT, "url": urls}), data / "visits/0.parquet", dictionary_pagesize_limit=8 << 20)
        with Cluster(data, "--workers", "1", "--memory", "512MB", *([] if IS_CONTROL else ["--max-query-memory", "48MB"])) as cluster:
            for execution_index in range(EXECUTION_COUNT):
                try:
                    if (rows := cluster.run_query(SQL)) != expected_rows:
                        return [f"{execution_index=}: {expected_rows=} {rows=}"]
                except psycopg.Error as error:
                    return [f"{execution_index=}: sqlstate={error.sqlstate}: {error}"]
    return []


run_check(find_violations)
