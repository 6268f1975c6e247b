"""Random documents that DuckDB stores as VARIANT, with a different shredding in each file, equal their jsonb."""

import json
import random

import duckdb
import pyarrow as pa
from harness import SecureCluster, create_temp_directory, run_check

ROW_COUNT = 2000
SHREDDED_TYPES = ["BIGINT", "VARCHAR[]", "STRUCT(a BIGINT, bb VARCHAR)", "STRUCT(a STRUCT(bb BOOLEAN), c STRUCT(a DOUBLE)[])"]
TYPED_VALUE = ("{'day': DATE '2024-02-29', 'at': TIMESTAMP '2024-02-29 01:02:03.5', 'price': 1.50::DECIMAL(9, 2),"
               " 'ratio': 0.1::FLOAT, 'id': UUID '00112233-4455-6677-8899-aabbccddeeff', 'raw': 'a'::BLOB}")
TYPED_DOCUMENT = ('{"at": "2024-02-29T01:02:03.5", "id": "00112233-4455-6677-8899-aabbccddeeff", "day": "2024-02-29", '
                  '"raw": "\\\\x61", "price": 1.50, "ratio": 0.1}')


def generate_document(generator: random.Random, depth: int) -> object:
    match generator.randrange(4) if depth < 3 else 0:
        case 0:
            return generator.choice([None, True, False, generator.randrange(-2**40, 0), 0.25, "", 'é"\n', "x" * 70])
        case 1:
            return [generate_document(generator, depth + 1) for _ in range(generator.randrange(4))]
    return {key: generate_document(generator, depth + 1) for key in generator.sample(["a", "bb", "c", "é"], generator.randrange(5))}


def find_violations() -> list[str]:
    generator = random.Random(1)
    expected_rows_by_sql = {
        "SELECT count(*) FROM events WHERE payload::text = source::jsonb::text": [(ROW_COUNT * len(SHREDDED_TYPES),)],
        "SELECT source FROM events WHERE payload -> 'a' ->> 'bb' IS DISTINCT FROM source::jsonb -> 'a' ->> 'bb' LIMIT 3": [],
        """SELECT source FROM events WHERE tenant_id = 1 AND (payload @> '{"a": true}') <> (source::jsonb @> '{"a": true}')""": [],
        "SELECT count(DISTINCT payload) - count(DISTINCT source::jsonb) FROM events": [(0,)],
        "SELECT pg_typeof(payload)::text, payload::text FROM typed": [("jsonb", TYPED_DOCUMENT)] * 2,
    }
    with create_temp_directory() as directory, duckdb.connect() as writer:
        for name in ("events", "typed"):
            (directory / name).mkdir()
        for index, shredded_type in enumerate(SHREDDED_TYPES):
            writer.register("documents", pa.table({"source": [json.dumps(generate_document(generator, 0)) for _ in range(ROW_COUNT)]}))
            writer.execute("COPY (SELECT length(source) % 3 AS tenant_id, source, source::JSON::VARIANT AS payload FROM documents) "
                           f"TO '{directory}/events/{index}.parquet' (SHREDDING {{payload: '{shredded_type}'}})")
        for index, options in enumerate(["", "(SHREDDING {payload: 'BIGINT'})"]):
            writer.execute(f"COPY (SELECT {TYPED_VALUE}::VARIANT AS payload) TO '{directory}/typed/{index}.parquet' {options}")
        with SecureCluster(directory) as cluster:
            return [f"{sql}: expected={expected} actual={actual}"
                    for sql, expected in 2 * list(expected_rows_by_sql.items()) if (actual := cluster.run_query(sql)) != expected]


run_check(find_violations)
