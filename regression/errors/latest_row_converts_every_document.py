"""A JSON document that `jsonb` cannot hold fails no statement that neither returns nor compares it, although it may break ties."""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import Cluster, create_temp_directory, run_check

ROW_COUNT = 100
LATEST_ROWS = [(0, {"n": 98}), (1, {"n": 99})]
USERS = "(VALUES (0, 1000), (1, 1000)) users (user_id, event_time)"
EXPECTED_ROWS_BY_QUERY = {
    "SELECT DISTINCT ON (user_id) user_id, body FROM events ORDER BY user_id, event_time DESC": LATEST_ROWS,
    "SELECT user_id, body FROM events e QUALIFY row_number() OVER (PARTITION BY user_id ORDER BY event_time DESC) = 1":
        LATEST_ROWS,
    f"SELECT user_id, body FROM {USERS} ASOF JOIN events USING (user_id, event_time)": LATEST_ROWS,
    f"SELECT user_id, (SELECT body FROM events WHERE user_id = users.user_id ORDER BY event_time DESC LIMIT 1) FROM {USERS}":
        LATEST_ROWS,
    "SELECT count(envelope.body) FROM events": [(ROW_COUNT,)],
    "SELECT count(*) FROM events WHERE envelope.body IS NOT NULL": [(ROW_COUNT,)],
    "SELECT user_id, body FROM (SELECT * FROM events UNION ALL SELECT * FROM events LIMIT 500) e WHERE event_time = 98": 2 * LATEST_ROWS[:1],
    "SELECT user_id, body FROM (SELECT * FROM events ORDER BY user_id LIMIT 5000) e WHERE event_time > 97": LATEST_ROWS,
    # All rows of a user tie. By their text, the last documents would be those with 8 and 9.
    f"SELECT user_id, body FROM {USERS} ASOF JOIN (SELECT user_id, 0 AS event_time, body FROM events WHERE event_time < 20 AND event_time <> 10) e "
    "USING (user_id, event_time)": [(0, {"n": 18}), (1, {"n": 19})],
}


def find_violations() -> list[str]:
    texts = [f'{{"n": {index}}}' for index in range(ROW_COUNT)]
    texts[10] = '{"n": 10, "input": "\\u0000"}'
    documents = pa.ExtensionArray.from_storage(pa.json_(), pa.array(texts))
    table = pa.table({"user_id": [index % 2 for index in range(ROW_COUNT)], "event_time": range(ROW_COUNT),
                      "body": documents, "envelope": pa.StructArray.from_arrays([documents], ["body"])})
    violations = []
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(table, data / "events" / "0.parquet")
        with Cluster(data, "--workers", "1", "--memory", "256MB") as cluster:
            for sql, expected in EXPECTED_ROWS_BY_QUERY.items():
                try:
                    actual = sorted(cluster.run_query(sql), key=lambda row: row[0])
                except psycopg.Error as error:
                    violations.append(f"{sql}: {expected=} sqlstate={error.sqlstate}")
                    continue
                if actual != expected:
                    violations.append(f"{sql}: {expected=} {actual=}")
    return violations


run_check(find_violations)
