"""Idle cursors in the middle of a scan of cached text leave room for the queries of further tenants.

An open scan pins its segment and that segment's dictionary. These must count toward the attempt, so that they can be revoked.
CONTROL=1 closes each cursor before it opens the next.
"""

import contextlib

import psycopg
from harness import IS_CONTROL, run_check
from tenant_dictionaries import TENANT_COUNT, open_cursor, start_node

QUERY = """SELECT a.note, b.note FROM events a JOIN events b ON a.id / 4096 = b.id / 4096
    WHERE a.tenant_id = {0} AND b.tenant_id = {0} AND a.id % 32 = 0 AND b.id % 64 = 0"""


def find_violations() -> list[str]:
    with contextlib.ExitStack() as stack:
        start_node(stack)
        for tenant in range(TENANT_COUNT):
            try:
                connection, _ = open_cursor(QUERY.format(tenant), stack)
            except (psycopg.errors.OutOfMemory, psycopg.errors.InsufficientResources, psycopg.errors.QueryCanceled) as error:
                return [f"no first row for {tenant=}: {error.sqlstate} {error}"]
            if IS_CONTROL:
                connection.close()
        return []


run_check(find_violations)
