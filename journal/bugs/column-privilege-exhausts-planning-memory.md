# `has_column_privilege` exhausted the planning memory

- **Found by.** A model that tested recent fixes independently.
- **Symptom.** With 300 tables of 200 columns and 256 MB, `has_column_privilege(attrelid, attname, 'SELECT')` gave 53200, even in a query for one table. It had worked before the [lookup of columns](rare-inputs-differ.md).
- **Cause.** If the table and the name were both computed, `ColumnLookup` put an entry for each column of each table into the plan.
- **Fix.** That form looks up only the table again. A plan holds the columns of one table, or one entry for each table.
- **Cost, open.** That form is true for an unknown column, where PostgreSQL gives 42703. Names from `pg_attribute` always exist. A more compact list would still grow with all columns, and a subquery on `pg_attribute` was not tried.
- **Test.** `regression/errors/column_privilege_exhausts_planning_memory.py`. `regression/wrong_answers/computed_unknown_column_has_privilege.py` is expected to fail.
