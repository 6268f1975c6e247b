"""Stored documents that are not canonical give the results of PostgreSQL's jsonb, with and without the optimizer's rewrites.

Each statement combines a shape, a use of the document, and a way to store it. PostgreSQL reads a plain jsonb column.
"""

import json
import os
import random

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import Cluster, create_temp_directory, run_check, start_postgres

SEED = int(os.environ.get("SEED", "1"))
STATEMENTS_PER_SHAPE = int(os.environ.get("STATEMENTS_PER_SHAPE", "12"))
DOCUMENTS = [
    '{"a":1,"b":{"c":"x"}}', ' { "b" : {"c": "\\u0078"}, "a": 1 } ', '{"a": 2, "a": 10}', '{"a": 9}', '{"a": 1e1}', '{"a":null}',
    '{"b": {"c": 1}, "b": {"z": [2,  1]}}', '{"\\u0061": [1,2]}', "null", " null ", None, None, '"a"', '"123"', "123", '["a",{"a":1}]', "[]",
    "{}", "true", '{"a": "1"}', '{"a": {"z": 1, "y": 2}}', "-0",
]
SOURCES = ["{0}.doc", "{0}.doc", "{0}.text_doc::jsonb", "{0}.envelope.doc", "{0}.outer_struct.envelope.doc", "{0}.docs_by_key['k']",
           "{0}.docs[1]", "{0}.outer_struct.docs[1]", "{0}.variant_doc", "{0}.mixed_doc", "{0}.mixed_envelope.doc"]
USES = ["{0}", "{0}", "{0}::text", "{0} IS NULL", "{0} -> 'a'", "{0} ->> 'a'", "{0} -> 'b' ->> 'c'", "{0} #>> '{{b,z}}'", "{0} ? 'a'",
        "{0} @> '{{\"a\": 1}}'", "{0} -> 0", "jsonb_typeof({0})", "{0}::json ->> 'b'", "{0}['a']", "{0} = 'null'", "{0} ?| ARRAY['b', 'q']",
        "({0} -> 'b') ? 'c'", "{0} -> 'a' IS NULL", "to_jsonb({0})", "{0}::text LIKE '%\"a\": 10%'"]
# <e> and <f> are the documents of these aliases. $e, $f and $d are the use of them, and of the column d.
SHAPES = [
    "SELECT e.id, $e FROM events e",
    "SELECT e.id FROM events e WHERE ($e)::text IN ('true', '1', '10', 'x', 'null')",
    "SELECT e.id FROM events e WHERE <e> @> '{\"a\": 10}' OR <e> ? 'b'",
    "SELECT $e, count(*), count(<e>), count(DISTINCT <e>) FROM events e GROUP BY $e",
    "SELECT $d, count(*) FROM (SELECT <e> d FROM events e) s GROUP BY ROLLUP ($d, d)",
    "SELECT $d, count(*) FROM (SELECT <e> d FROM events e) s GROUP BY CUBE (d)",
    "SELECT count(*) FROM events e GROUP BY $e HAVING ($e) IS NOT NULL",
    "SELECT e.id, $d FROM events e LEFT JOIN LATERAL (SELECT <e> d WHERE e.kind = 1) s ON true",
    "SELECT e.id, $d FROM events e LEFT JOIN LATERAL (SELECT <e> d) s ON e.kind = 1",
    "SELECT e.id, $d FROM events e LEFT JOIN LATERAL (VALUES (<e>)) s(d) ON e.kind = 1",
    "SELECT e.id, $d FROM events e LEFT JOIN LATERAL (SELECT <f> d FROM events f WHERE f.id < e.id ORDER BY f.id DESC LIMIT 1) s ON true",
    "SELECT id, $d FROM (SELECT e.id, (SELECT <e> WHERE e.kind = 1 LIMIT 1) d FROM events e) s",
    "SELECT id, $d FROM (SELECT e.id, (SELECT <e> FROM events f WHERE f.id = e.id + 5) d FROM events e) s",
    "SELECT id, $d FROM (SELECT e.id, (SELECT <f> FROM events f WHERE f.id = e.id + 5) d FROM events e) s",
    "SELECT e.id, (SELECT $d FROM (SELECT 1) one LEFT JOIN (SELECT <e> d) s ON e.kind = 1) FROM events e",
    "SELECT e.id, (SELECT $d FROM (SELECT 1 n) one FULL JOIN (SELECT <e> d, e.kind) s ON s.kind = n WHERE n = 1) FROM events e",
    "SELECT f.id, $d FROM events f FULL JOIN (SELECT e.id, <e> d FROM events e WHERE e.kind = 1) s ON s.id = f.id + 3",
    "SELECT f.id, $d FROM events f LEFT JOIN (SELECT e.id, coalesce(<e>, '{\"a\": 7}') d FROM events e) s ON s.id = f.id + 9",
    "SELECT $d, count(*) FROM (SELECT <e> d FROM events e) s JOIN (SELECT <f> d FROM events f) t USING (d) GROUP BY s.d",
    "SELECT $d FROM (SELECT <e> d FROM events e) s FULL JOIN (SELECT <f> d FROM events f WHERE f.kind = 1) t USING (d)",
    "SELECT e.id FROM events e WHERE $e IN (SELECT $f FROM events f WHERE f.kind = 1)",
    "SELECT e.id, $e NOT IN (SELECT $f FROM events f WHERE f.id < 5) FROM events e",
    "SELECT e.id FROM events e WHERE EXISTS (SELECT FROM events f WHERE $f = $e AND f.id <> e.id)",
    "SELECT $d FROM (SELECT <e> d FROM events e UNION SELECT <f> FROM events f) s",
    "SELECT $d FROM (SELECT <e> d FROM events e EXCEPT ALL SELECT <f> FROM events f WHERE f.kind = 1) s",
    "SELECT $d FROM (SELECT DISTINCT <e> d FROM events e) s",
    "SELECT $d FROM (SELECT DISTINCT ON (e.kind) <e> d FROM events e ORDER BY e.kind /*, <e>*/) s",
    "SELECT e.kind, <e> FROM events e ORDER BY e.kind /*, <e>*/ LIMIT 5 OFFSET 2",
    "SELECT e.kind, $e FROM events e ORDER BY e.kind DESC /*, 2*/",
    "SELECT $d FROM (SELECT e.kind, <e> d FROM events e ORDER BY 1 /*, 2*/ LIMIT 6) s",
    "SELECT e.doc, row_number() OVER (ORDER BY e.kind /*, e.doc*/) FROM events e",
    "SELECT e.id, $d FROM (SELECT e.id, lag(<e>) OVER (ORDER BY e.id) d FROM events e) e",
    "SELECT e.id, $e, count(<e>) OVER (PARTITION BY <e>) FROM events e",
    "SELECT e.kind, jsonb_agg(<e> ORDER BY <e>), array_agg($e ORDER BY e.id)::text FROM events e WHERE <e> IS NOT NULL GROUP BY 1",
    "WITH w AS MATERIALIZED (SELECT e.id, <e> d, random() r FROM events e) SELECT id, $d FROM w JOIN (SELECT id, r FROM w) v USING (id, r)",
    "WITH RECURSIVE r(n, d) AS (SELECT e.id, <e> FROM events e WHERE e.id < 3 UNION SELECT f.id, <f> FROM r JOIN events f ON f.id = n + 3) SELECT n, $d FROM r",
    "SELECT e.id, k FROM events e, jsonb_object_keys(CASE WHEN jsonb_typeof(<e>) = 'object' THEN <e> END) k",
]


def create_table(row_ids: list[int]) -> pa.Table:
    texts = [DOCUMENTS[row_id] for row_id in row_ids]
    documents = pa.array(texts, pa.json_())
    offsets = pa.array(range(len(texts) + 1), pa.int32())
    envelopes = pa.StructArray.from_arrays([documents], ["doc"])
    lists = pa.ListArray.from_arrays(offsets, documents)
    return pa.table({
        "id": row_ids, "kind": [row_id % 3 for row_id in row_ids], "doc": documents, "text_doc": pa.array(texts, pa.string()),
        "envelope": envelopes, "docs": lists, "outer_struct": pa.StructArray.from_arrays([envelopes, lists], ["envelope", "docs"]),
        "docs_by_key": pa.MapArray.from_arrays(offsets, pa.array(["k"] * len(texts)), documents)})


def write_file(path: str, row_ids: list[int], canonical_texts: list[str | None], has_variants: bool) -> None:
    """Writes the `mixed` columns as JSON or as VARIANT, which pyarrow can store only in the form of Spark 4.0."""
    variant_type = pa.struct([("value", pa.binary()), ("metadata", pa.binary())])
    variants = pa.array([encode_variant(canonical_texts[row_id]) for row_id in row_ids], variant_type)
    table = create_table(row_ids)
    mixed = variants if has_variants else table["doc"].combine_chunks()
    mixed_type = "variant" if has_variants else "string"
    spark_schema = describe_spark_struct(variant_doc="variant", mixed_doc=mixed_type, mixed_envelope=describe_spark_struct(doc=mixed_type))
    table = table.append_column("variant_doc", variants).append_column("mixed_doc", mixed)
    table = table.append_column("mixed_envelope", pa.StructArray.from_arrays([mixed], ["doc"]))
    pq.write_table(table.replace_schema_metadata({"org.apache.spark.sql.parquet.row.metadata": json.dumps(spark_schema)}), path)


def describe_spark_struct(**types_by_name: object) -> dict:
    return {"type": "struct", "fields": [{"name": name, "type": type_} for name, type_ in types_by_name.items()]}


def encode_variant(text: str | None) -> dict[str, bytes] | None:
    if text is None:
        return None
    if text == "null":
        return {"value": b"\x00", "metadata": b"\x01\x00\x00"}
    encoded = duckdb.execute("SELECT variant_to_parquet_variant(?::JSON::VARIANT)", [text]).fetchall()[0][0]
    return {"value": encoded["value"], "metadata": encoded["metadata"]}


def run_statement(connection: psycopg.Connection, sql: str, is_ordered: bool) -> object:
    """Returns the text of each value, so that the comparison covers the canonical form."""
    try:
        result = connection.execute(sql).pgresult
    except psycopg.Error as error:
        return f"{error.sqlstate} {error.diag.message_primary}"
    assert result is not None
    rows = [[result.get_value(row, column) for column in range(result.nfields)] for row in range(result.ntuples)]
    return rows if is_ordered else sorted(rows, key=repr)


def expand_shape(shape: str, use: str, source: str) -> str:
    for alias in "ef":
        shape = shape.replace(f"${alias}", f"({use.format(f'<{alias}>')})").replace(f"<{alias}>", f"({source.format(alias)})")
    return shape.replace("$d", f"({use.format('d')})")


def find_violations() -> list[str]:
    generator = random.Random(SEED)
    violations = []
    with create_temp_directory() as data, start_postgres() as postgres:
        postgres.execute("CREATE TABLE events (id bigint, kind bigint, doc jsonb)")
        postgres.execute("INSERT INTO events SELECT n - 1, (n - 1) %% 3, d::jsonb FROM unnest(%s::text[]) WITH ORDINALITY u(d, n)", [DOCUMENTS])
        canonical_texts = [row[0] for row in postgres.execute("SELECT doc::text FROM events ORDER BY id")]
        (data / "events").mkdir()
        for index in range(2):
            write_file(f"{data}/events/{index}.parquet", list(range(index, len(DOCUMENTS), 2)), canonical_texts, index == 1)
        with Cluster(data) as cluster, cluster.connect() as optimized, cluster.connect() as plain:
            plain.execute("SET sluice.optimizer_rewrites = off")
            for shape in SHAPES:
                is_ordered = shape.startswith("SELECT e.kind") and "/*" in shape
                for _ in range(STATEMENTS_PER_SHAPE):
                    use, source = generator.choice(USES), generator.choice(SOURCES)
                    # PostgreSQL gets the tie-breakers, which are comments for Sluice, as sort keys.
                    reference_sql = expand_shape(shape, use, "{0}.doc").replace("/*", "").replace("*/", "")
                    expected = run_statement(postgres, reference_sql, is_ordered)
                    sql = expand_shape(shape, use, source)
                    for name, connection in (("on", optimized), ("off", plain)):
                        if (actual := run_statement(connection, sql, is_ordered)) != expected:
                            violations.append(f"rewrites={name} {sql}: {expected=} {actual=}")
    return violations


run_check(find_violations)
