# A function ran before the `IN` that filters its table

- **Found by.** A model that tested the fixes of the planner independently.
- **Symptom.** `generate_series(1, value::int)` failed with 22P02 for a row that its derived table excludes. No release had this.
- **Cause.** [a fix](unnest-after-comma-join-is-quadratic.md) also moved the function below the join of that subquery.
- **Fix.** It passes only inner joins, and if it is partial, none with a condition on its relation.
- **Test.** `logic/subquery_guards.test`.
