# FETCH FIRST 0 ROWS WITH TIES returned rows

**Found by** a model that tested the system independently.

**Symptom.** After an `OFFSET`, it returned the peers of the last skipped row.

**Cause.** Those rows satisfy both `rank <= offset + count` and `row_number > offset`.

**Fix.** The filter also requires a positive count. It costs one constant comparison.

**Test.** `logic/rewrite_preconditions.test`.
