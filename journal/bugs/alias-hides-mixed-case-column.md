# An alias hid an input column in mixed case

- **Found by.** A model that tested the SQL layer independently. The finder's script is `alias_hides_mixed_case_column.py`.
- **Symptom.** With a column `Region`, `SELECT lower(region) AS region ... GROUP BY region` had 2 groups instead of 4. `QUALIFY` had the same fault.
- **Cause.** Both clauses looked for an input column only by its exact name. `ORDER BY` and `DISTINCT ON` had the reverse fault: they missed the output `Id` of a star.
- **Fix.** All use `Scope.listMatches` and `SelectList.listNamedItems`. An alias such as `"Day"` still does not hide the input `day` in `ORDER BY`, as in PostgreSQL.
- **Cost.** A name that matched an alias only by its case can now mean the input column.
- **Test.** `names.test`, which `MixedCaseNamesTest` also runs on stored names in mixed case.
