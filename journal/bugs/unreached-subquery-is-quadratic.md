# A subquery under `CASE` compared all pairs for the rows that skip it

- **Found by.** A model that tested the system independently.
- **Symptom.** A correlated count with an inequality timed out on 200,000 rows, although 3 of them reach it.
- **Cause.** Decorrelation used the branch's condition only if the subquery could fail.
- **Fix.** It also restricts the outer values of an aggregate that has no correlated equality.
- **Test.** `regression/hangs/subquery_domain_ignores_limit.py`.
