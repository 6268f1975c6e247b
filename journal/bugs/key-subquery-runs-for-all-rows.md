# A subquery in an equality ran below a selective join

- **Found by.** A model that tested the fixes of the planner independently.
- **Symptom.** A correlated count that is compared with another table ran for all 200,000 rows, or raised 21000 for a row that the join removes. No release had this.
- **Cause.** [a fix](latest-row-join-is-quadratic.md) made the subquery a key although the tables had one.
- **Fix.** A subquery moves only if one of the two relations has no other key.
- **Test.** `regression/hangs/key_subquery_runs_for_all_rows.py`.
