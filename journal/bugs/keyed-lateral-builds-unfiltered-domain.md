# A lateral subquery with a division ran a join without its filter

- **Found by.** A model that tested the planner's changes independently.
- **Symptom.** A `LEFT JOIN LATERAL` or `< ANY` that is correlated by the keys of two tables timed out. No release had this.
- **Cause.** [a fix](compared-select-list-overtakes-filter.md) took the outer values from a copy of their join, which a later `WHERE` does not reach.
- **Fix.** Only a left join takes them, and only from one table.
- **Test.** `regression/hangs/keyed_lateral_builds_unfiltered_domain.py`.
