# A `UNION` chain skipped a rounding, and `ntile` read only its first argument

- **Found by.** A model that tested the system independently.
- **Symptom.** `0.1::real UNION 0.1 UNION 1::float8` had three rows for PostgreSQL's two. `ntile(x)` was NULL in a whole partition whose first `x` is NULL.
- **Cause.** The flattened chain took one common type, where PostgreSQL converts pairwise. PostgreSQL's `ntile` starts at the first argument that is not NULL.
- **Fix.** The operands before one that widens a `real`, a date or a timestamp first take their own common type. `ntile` reads arguments until it has one.
- **Test.** `logic/set_operations.test` and `logic/windows.test`.
