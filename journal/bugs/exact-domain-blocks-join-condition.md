# The outer values of a subquery came from a cross product

- **Found by.** A model that tested the fixes of the planner independently.
- **Symptom.** `FROM users u, orders o, LATERAL (...) l, settings WHERE o.user_id = u.id` timed out. No release had this.
- **Cause.** [a fix](subquery-domain-includes-removed-rows.md) copied or spooled the join below the subquery, and the later `WHERE` reached neither.
- **Fix.** An outer input that has a cross product, or is below a filter or a join, takes its values from the nearest filter or table again.
- **Test.** `regression/hangs/exact_domain_blocks_join_condition.py`.
