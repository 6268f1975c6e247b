# A correlated `IN` over a cast built all pairs

- **Found by.** A model that tested the fixes of the planner independently.
- **Symptom.** `id IN (SELECT e.reference::bigint FROM events e WHERE e.created > u.created)` timed out on 100,000 rows. No release had this.
- **Cause.** [a fix](correlated-select-list-overtakes-filter.md) kept correlated conjuncts below every partial call, so the equality of `IN` was no key of their join.
- **Fix.** They pass it again for an `IN` that becomes a semi join, and for a lateral left join with a condition. The cast then runs for all rows, as it does in PostgreSQL's semi join.
- **Test.** `regression/hangs/cast_in_correlated_select_list_is_quadratic.py`.
