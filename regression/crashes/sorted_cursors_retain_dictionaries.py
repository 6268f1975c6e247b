"""Idle cursors over sorted or grouped text of 60 tenants do not end the node, and return their rows later (B10, B11, F12).

Operators keep the dictionaries of their codes after the cache has evicted them, so those need a reservation.
CONTROL=1 uses the bigint column, which has no dictionary.
"""

import contextlib
import hashlib

import psycopg
from harness import IS_CONTROL, run_check
from tenant_dictionaries import ROWS_PER_TENANT, TENANT_COUNT, open_cursor, start_node

COLUMN = "id" if IS_CONTROL else "note"
# The dictionaries of this many cursors exceed the heap.
MIN_CURSOR_COUNT = 40
# Each query reads the ids that are multiples of its step.
ID_STEPS_BY_QUERY = {
    f"SELECT {COLUMN} FROM events WHERE {{}} ORDER BY id DESC": 2,
    f"SELECT {COLUMN}, count(*), repeat('x', 100) FROM events WHERE {{}} GROUP BY 1": 8,
    f"SELECT {COLUMN}, lag({COLUMN}) OVER (ORDER BY id) FROM events WHERE {{}}": 4,
}


def check_cursors(template: str, id_step: int) -> list[str]:
    with contextlib.ExitStack() as stack:
        cursors = []
        # A full pool may refuse or delay a further cursor.
        with contextlib.suppress(psycopg.errors.OutOfMemory, psycopg.errors.InsufficientResources, psycopg.errors.QueryCanceled):
            for tenant in range(TENANT_COUNT):
                cursors.append(open_cursor(template.format(f"tenant_id = {tenant} AND id % {id_step} = 0"), stack))
        print(f"cursor_count={len(cursors)}: {template}", flush=True)
        violations = [] if len(cursors) >= MIN_CURSOR_COUNT else [f"only cursor_count={len(cursors)} opened: {template}"]
        for tenant, (connection, first_row) in enumerate(cursors):
            rows = [first_row, *connection.execute("FETCH ALL FROM c")]
            ids = [row_id for row_id in range(tenant * ROWS_PER_TENANT, (tenant + 1) * ROWS_PER_TENANT) if row_id % id_step == 0]
            expected = ids if IS_CONTROL else sorted(hashlib.md5(b"%d" % row_id).hexdigest() for row_id in ids)
            if sorted(row[0] for row in rows) != expected:
                violations.append(f"wrong rows for {tenant=}: {template}")
        return violations


def find_violations() -> list[str]:
    with contextlib.ExitStack() as stack:
        node = start_node(stack)
        violations = []
        for template, id_step in ID_STEPS_BY_QUERY.items():
            try:
                violations += check_cursors(template, id_step)
            except psycopg.Error as error:
                return [f"{error.sqlstate} {error}" if error.sqlstate else f"the node exited with status={node.wait(60)}: {template}"]
        return violations


run_check(find_violations)
