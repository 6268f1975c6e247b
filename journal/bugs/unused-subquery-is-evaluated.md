# A subquery in an unread column still ran

- **Found by.** A model that tested the system independently.
- **Symptom.** `count(id)` over a view with a correlated subquery in another column timed out, or failed with 21000.
- **Cause.** Column pruning removed the result, but not the join.
- **Fix.** The pass that finds the used columns replaces such a subquery with NULL.
- **Test.** `logic/subqueries.test`.
