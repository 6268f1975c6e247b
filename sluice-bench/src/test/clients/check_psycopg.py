"""Checks psycopg 3 against the dashboard tables. The PG* variables name the server."""
import datetime
import decimal
import threading
import uuid

import psycopg

ENDLESS_QUERY = "SELECT count(*) FROM events a, events b, events c WHERE a.event_id + b.event_id < c.event_id"
VALUES = [
    True, 7, 2**40, -0.5, decimal.Decimal("-12345678901234567890.120"), "é'", b"\0\xff", [1, None, 3],
    uuid.uuid4(), datetime.date(1969, 12, 31), datetime.time(1, 2, 3, 4), datetime.timedelta(3, 4, 5),
    datetime.datetime(2026, 1, 2, 3, 4, 5, 6), datetime.datetime(2026, 1, 2, tzinfo=datetime.timezone.utc),
]


def check_types(connection):
    # psycopg prepares a statement after five executions.
    for placeholder, is_binary in (("%t", False), ("%b", True)):
        for value in VALUES:
            for _ in range(7):
                actual = connection.execute(f"SELECT {placeholder}", [value], binary=is_binary).fetchone()[0]
                assert actual == value, f"placeholder={placeholder}, expected={value!r}, actual={actual!r}"


def check_named_cursor(connection):
    expected_count = connection.execute("SELECT count(*) FROM events WHERE tenant_id < %s", [5]).fetchone()[0]
    with connection.cursor(name="events") as cursor:
        cursor.execute("SELECT event_id FROM events WHERE tenant_id < %s", [5])
        assert sum(1 for _ in cursor) == expected_count > 0


def check_cancellation(connection, cancel_query):
    """Repeats the cancellation until the query has started and failed."""
    has_ended = threading.Event()

    def cancel_repeatedly():
        while not has_ended.wait(0.1):
            cancel_query()

    canceler = threading.Thread(target=cancel_repeatedly)
    canceler.start()
    try:
        connection.execute(ENDLESS_QUERY)
        raise AssertionError("the query was not canceled")
    except psycopg.errors.QueryCanceled:
        connection.rollback()
    finally:
        has_ended.set()
        canceler.join()


with psycopg.connect() as connection, psycopg.connect(autocommit=True) as other:
    notices = []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    check_types(connection)
    assert notices[-1].startswith("end of result: "), notices[-1]
    check_named_cursor(connection)
    process_id = connection.execute("SELECT pg_backend_pid()").fetchone()[0]
    assert process_id == connection.info.backend_pid
    check_cancellation(connection, connection.cancel)
    check_cancellation(connection, lambda: other.execute("SELECT pg_cancel_backend(%s)", [process_id]))
