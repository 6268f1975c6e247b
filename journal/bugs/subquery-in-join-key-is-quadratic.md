# A scalar subquery in a join key made a nested loop

- **Found by.** A model that tested the system independently.
- **Symptom.** `ON o.id = i.number - (SELECT first_number FROM settings)` timed out on 200,000 rows, as in the release.
- **Cause.** The subquery became a column of a third relation, which was joined last, or of an outer join's left input.
- **Fix.** `SubqueryPlacement` joins the subqueries of an equality's operand with that operand's table. For an outer join, the binder chooses the input whose columns the subquery meets first.
- **Test.** `regression/hangs/correlated_joins_are_not_quadratic.py`.
