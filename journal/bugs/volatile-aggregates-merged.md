# Aggregates with a volatile FILTER shared one result

**Found by** a model that tested the system independently.

**Symptom.** Two samples with `FILTER (WHERE random() < 0.5)` were always equal. So were two shuffles with `ORDER BY random()`.

**Cause.** Equal calls shared a column, and only their arguments were tested for volatility.

**Fix.** A call with any volatile operand gets its own column. A volatile sort key that equals an argument or a select item reads its value, as in PostgreSQL.

**Test.** `logic/rewrite_preconditions.test`.
