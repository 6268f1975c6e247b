# Small differences from PostgreSQL

**Found by** a model that tested the system independently.

**Symptom.** `percentile_cont` of intervals gave '25:00:00' for '1 day 01:00:00', and `avg` was off by a microsecond. `format('%*s')` failed, and
`JSON_OBJECT(key VALUE value)` was a syntax error.

**Cause.** Both aggregates had their own copy of the scaling of an interval. `format` lacked widths from arguments.

**Fix.** The aggregates call the code of the operators. `format` reads widths from arguments. A syntax error within a call of an SQL/JSON function is 0A000 with
its name. The average of intervals whose sum exceeds 64 bits of microseconds is now error 22008, as in PostgreSQL. Untyped placeholders, untyped `RANGE` offsets
and `SET TIME ZONE INTERVAL` were fixed with the set operations, the frames and the session statements.

**Test.** `logic/functions_postgresql_details.test` and `logic/errors.test`.
