"""A damaged chunk without checksums fails no filter that its statistics exclude.

Its first value decodes outside the bounds, as with a wrong bound. CONTROL=1 makes all of it undecodable.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ROWS_PER_GROUP = 10_000


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        path = data / "events" / "1.parquet"
        path.parent.mkdir()
        pq.write_table(pa.table({"id": range(2 * ROWS_PER_GROUP)}), path, row_group_size=ROWS_PER_GROUP, compression="none",
                       use_dictionary=False, data_page_size=1024)
        chunk = pq.read_metadata(path).row_group(1).column(0)
        content, end = bytearray(path.read_bytes()), chunk.data_page_offset + chunk.total_compressed_size
        content[end - 20_000:end] = bytes(20_000)
        if not IS_CONTROL:
            content[chunk.data_page_offset + 200:chunk.data_page_offset + 216] = b"\x7f" * 16
        else:
            content[chunk.data_page_offset:end] = bytes(end - chunk.data_page_offset)
        path.write_bytes(content)
        with Cluster(data, "--workers", "0", "--memory", "512MB") as cluster:
            try:
                actual = cluster.run_query("SELECT count(*) FROM events WHERE id = 7")[0][0]
            except psycopg.Error as error:
                actual = error.sqlstate
    return [] if actual == 1 else [f"expected=1 {actual=}"]


run_check(find_violations)
