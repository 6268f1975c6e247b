# A correlated aggregate of random() ran once

**Found by** a model that tested the later SQL fixes independently.

**Symptom.** `LATERAL (SELECT u.id, sum(random()) FROM events)` gave all outer rows the same sum. Windows and `EXISTS` with `HAVING` had the same fault.

**Cause.** The uncorrelated inputs of a `LATERAL`, `EXISTS` or `IN` subquery run once. In the plan, the subquery's own aggregate looked like such an input.

**Fix.** The binder adds `OFFSET 0` to a correlated, volatile `SELECT` that has aggregates or windows, so all of it runs for each outer row. The cost was not measured.

**Test.** `logic/rewrite_preconditions.test`.
