"""Checks asyncpg against the dashboard tables. The PG* variables name the server."""
import asyncio
import datetime
import decimal
import io
import json
import uuid

import asyncpg

ARRAYS: dict[str, list[object]] = {
    "int8": [1, None, 2**40], "int4": [], "text": ["a,b", ""], "float8": [0.5], "bool": [True],
    "uuid": [uuid.UUID(int=7)], "date": [datetime.date(2026, 1, 2)], "numeric": [decimal.Decimal("1.25")],
    "timestamptz": [datetime.datetime(2026, 1, 2, tzinfo=datetime.timezone.utc)],
}
VISIBLE_TENANTS = "SELECT array_agg(DISTINCT tenant_id ORDER BY tenant_id) FROM events WHERE tenant_id = ANY($1)"


async def register_codecs(connection: asyncpg.Connection) -> None:
    await connection.set_type_codec("jsonb", encoder=json.dumps, decoder=json.loads, schema="pg_catalog")


async def check_pool() -> None:
    # One connection, so that each acquisition follows the pool's reset of the previous one.
    async with asyncpg.create_pool(min_size=1, max_size=1, init=register_codecs) as pool:
        for type_name, expected in ARRAYS.items():
            actual = await pool.fetchval(f"SELECT $1::{type_name}[]", expected)
            assert actual == expected, f"type={type_name}, expected={expected!r}, actual={actual!r}"
        assert await pool.fetchval("SELECT $1::jsonb -> 'a'", {"a": [1]}) == [1]
        assert await pool.fetchval("SELECT typtype FROM pg_type WHERE oid = $1", 23) == b"b"
        assert await pool.fetchval("SELECT array_agg(oid ORDER BY oid) FROM pg_type WHERE oid = ANY($1::oid[])", [23, 20]) == [20, 23]
        tenants = await pool.fetchval("SELECT ARRAY[min(tenant_id), max(tenant_id)] FROM events")
        first, last = map(str, tenants)
        async with pool.acquire() as connection:
            async with connection.transaction(isolation="repeatable_read", readonly=True):
                assert await connection.fetchval("SELECT set_config('sluice.tenant', $1, true)", last) == last
                assert await connection.fetchval(VISIBLE_TENANTS, tenants) == tenants[1:]
                assert [row[0] async for row in connection.cursor("SELECT generate_series(1, 3)", prefetch=2)] == [1, 2, 3]
            await connection.execute("SELECT set_config('sluice.tenant', $1, false)", first)
            assert await connection.fetchval(VISIBLE_TENANTS, tenants) == tenants[:1]
        assert await pool.fetchval(VISIBLE_TENANTS, tenants) == tenants
        output = io.BytesIO()
        status = await pool.copy_from_query("SELECT $1::int AS n, 'a,b' AS s", 5, output=output, format="csv", header=True)
        assert (status, output.getvalue()) == ("COPY 1", b'n,s\n5,"a,b"\n'), (status, output.getvalue())


asyncio.run(check_pool())
