# psycopg cannot close a cursor that was never declared

- **Found by.** A model that tested the clients independently.
- **Symptom.** After a failed `DECLARE`, psycopg's named cursors and Django's `iterator()` raise 42P01 in place of the original error. Closing an unused named cursor fails too.
- **Cause.** psycopg then looks for the cursor in `pg_catalog.pg_cursors`, which Sluice lacks.
- **Fix.** The view lists the session's named portals. An empty one would satisfy psycopg, but would be wrong while cursors are open.
- **Test.** `regression/errors/server_cursor_error_is_replaced.py`.
