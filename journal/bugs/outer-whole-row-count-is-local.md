# The count of an outer query's whole row was aggregated in the subquery

- **Found by.** A model that tested the planner's changes independently.
- **Symptom.** `SELECT kind, (SELECT count(t)) FROM items t GROUP BY kind` gave 1 for each group.
- **Cause.** The row became a constant, so the call read no outer column.
- **Fix.** It captures a column of the row, which assigns the aggregate to that query.
- **Test.** `logic/query_levels.test`.
