# Two declared types were ignored

- **Found by.** A model that compared the journal's remaining differences with PostgreSQL 18. The model that fixed them found the array cases.
- **Symptom.** `$1 = 'a '` was false for the `bpchar` parameter `'a'`. So were `'a ' = ANY ('{a}'::bpchar[])`, and `'a'::char(2) = ANY ($1)` for the `varchar[]` parameter `{"a "}`. `USING` of an integer 7 with a lateral `VALUES (amount::numeric)`, or with an element of `amounts::numeric[]`, gave 7 for 7.00.
- **Cause.** The parameter [was text](bpchar-parameter-keeps-padding.md), and the cast gave `text[]`. The guard against `varchar` overlooked array parameters. Only a scalar select item [took its precision from its syntax](merged-column-has-other-scale.md).
- **Fix.** The parameter is still read and checked as text, but reaches the binder as `bpchar`. The array cast follows the scalar one. `VALUES` and arrays share the rule of select items.
- **Rejected.** The new type alone would guard `name = $1` in each statement that also has a `text` or `varchar` parameter, and so refuse a column with trailing spaces. A table's column is never `varchar`, so it is now exempt.
- **Cost.** The 0A000 errors of `character` now apply: `coalesce($1, name)` and a `UNION` that starts with the parameter refuse a value with trailing spaces. So does a cast to `bpchar[]`, which also refuses a text array of several dimensions. `name = $1` remains a predicate of the scan. No time was measured.
- **Tests.** `regression/wrong_answers/declared_type_is_ignored.py`, and `regression/wrong_answers/declared_types_match_postgresql.py`, which compares with a PostgreSQL server.
