# A subquery forced the cross product of two dimensions

- **Found by.** A model that tested the fixes of the planner independently.
- **Symptom.** A star join with `o.amount = p.price - u.discount * (SELECT ...)` timed out. No release had this.
- **Cause.** [the placement of subqueries](subquery-in-join-key-is-quadratic.md) made one relation of both tables that the operand reads.
- **Fix.** A subquery moves only to a single table, so the join order stays free.
- **Test.** `regression/hangs/placed_subquery_isolates_cross_product.py`.
