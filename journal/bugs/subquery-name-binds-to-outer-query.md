# A subquery's name was bound to the enclosing query

- **Found by.** A model that tested the SQL layer independently. The finder's script is `subquery_name_binds_to_outer_query.py`.
- **Symptom.** With Parquet columns `Id`, `id IN (SELECT id FROM banned)` kept all 6 rows instead of 1 if the outer query read a view or a derived table.
- **Cause.** All query levels were searched for the exact name before the innermost was searched without regard to case.
- **Fix.** `Identifiers.listMatches` is the one rule for columns, select items, struct fields, tables and views, and each level applies it before the next. The qualifier of a stored table follows it too.
- **Cost.** A stored column `Id` in a subquery now hides an enclosing `id`, which PostgreSQL would read. Qualifying the name reads the enclosing column.
- **Test.** `names.test`, which `MixedCaseNamesTest` also runs on stored names in mixed case.
