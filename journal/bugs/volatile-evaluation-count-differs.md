# A volatile derived table ran once for all outer rows

**Found by** a model that tested the system independently.

**Symptom.** `(SELECT r FROM (SELECT random() r) s WHERE n > 0)` had one value for 100 outer rows.

**Cause.** Only the volatile calls in the correlated parts of a subquery were made to depend on the outer row.

**Fix.** All its volatile calls do, except in an uncorrelated WITH query or subquery, and in the uncorrelated inputs of a plain `LATERAL`, `EXISTS` or `IN`, which PostgreSQL also runs once. The step now precedes row ordering, which
must see the correlation. Such a derived table is evaluated for each outer row; the cost was not measured.

**Test.** `logic/rewrite_preconditions.test`.
