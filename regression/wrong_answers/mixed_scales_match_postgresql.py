"""Random expressions whose scale depends on the row, and their sums, have PostgreSQL's digits and errors.

SEED and STATEMENT_COUNT select other statements.
"""

import os
import random
from decimal import Decimal

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import Cluster, create_temp_directory, run_check, start_postgres

SEED = int(os.environ.get("SEED", "1"))
STATEMENT_COUNT = int(os.environ.get("STATEMENT_COUNT", "250"))
ROW_COUNT = 300
DECIMAL_TYPES = {"price": (10, 2), "rate": (4, 3), "wide": (30, 6)}
LEAVES = [*DECIMAL_TYPES, "price", "rate", "quantity", "0", "1", "2.50", "0.125", "3600"]


def create_row(generator: random.Random, row_id: int) -> dict[str, object]:
    def draw_number(digit_count: int) -> int:
        limit = 10 ** generator.randint(0, digit_count) - 1
        return generator.randint(-limit, limit)

    values = {name: Decimal(f"{draw_number(precision)}e-{scale}") for name, (precision, scale) in DECIMAL_TYPES.items()}
    return {"id": row_id} | {name: value if generator.random() < 0.8 else None
                             for name, value in (values | {"quantity": draw_number(3)}).items()}


def generate_number(generator: random.Random, depth: int) -> str:
    if depth == 0:
        return generator.choice(LEAVES)
    first, second, third = (generate_number(generator, generator.randrange(depth)) for _ in range(3))
    return generator.choice([
        f"({first} + {second})", f"({first} - {second})", f"({first} * coalesce(rate, {second}))", f"(- {first})",
        f"coalesce(price, {first}, {second})", f"greatest({first}, rate)", f"least({first}, {second}, price)",
        f"CASE WHEN id % 3 = 0 THEN {first} WHEN {second} < price THEN {third} END",
        f"CASE WHEN {second} <> 0 THEN coalesce(price, {first}) / {second} ELSE {third} END",
        f"(coalesce(rate, {first}) / {generator.choice(['7', '60.0', 'nullif(price, 0)', 'quantity'])})",
    ])


def generate_statement(generator: random.Random) -> str:
    number = generate_number(generator, generator.randint(1, 3))
    if generator.random() < 0.5:
        return (f"SELECT id, ({number})::text, ({number}) >= {generate_number(generator, 1)}, ({number})::double precision "
                "FROM items ORDER BY 1")
    condition = generator.choice(["", " FILTER (WHERE quantity > 0)"])
    return (f"SELECT id % {generator.choice([2, 150])}, (sum({number}){condition})::text, (avg({number}){condition})::text "
            "FROM items GROUP BY 1 ORDER BY 1")


def run_statement(connection: psycopg.Connection, sql: str) -> object:
    try:
        return connection.execute(sql).fetchall()
    except psycopg.Error as error:
        return error.sqlstate


def find_violations() -> list[str]:
    generator = random.Random(SEED)
    rows = [create_row(generator, row_id) for row_id in range(ROW_COUNT)]
    schema = pa.schema({"id": pa.int64(), "quantity": pa.int64()} | {name: pa.decimal128(*digits) for name, digits in DECIMAL_TYPES.items()})
    with create_temp_directory() as data, start_postgres() as postgres:
        (data / "items").mkdir()
        pq.write_table(pa.Table.from_pylist(rows, schema), data / "items" / "0.parquet")
        decimal_columns = ", ".join(f"{name} numeric{digits}" for name, digits in DECIMAL_TYPES.items())
        postgres.execute(f"CREATE TABLE items (id bigint, quantity bigint, {decimal_columns})")
        placeholders = ", ".join(f"%({name})s" for name in schema.names)
        postgres.cursor().executemany(f"INSERT INTO items VALUES ({placeholders})", rows)
        with Cluster(data, "--workers", "0", "--memory", "512MB") as cluster, cluster.connect() as connection:
            statements = (generate_statement(generator) for _ in range(STATEMENT_COUNT))
            return [f"the results differ: {sql}" for sql in statements if run_statement(connection, sql) != run_statement(postgres, sql)]


run_check(find_violations)
