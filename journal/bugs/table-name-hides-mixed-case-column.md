# A table's name hid its column in mixed case

- **Found by.** A model that tested the SQL layer independently. The finder's script is `table_name_hides_mixed_case_column.py`.
- **Symptom.** In a table `country` with a column `Country`, `count(country)` counted NULL, and `country::text` was the whole row.
- **Cause.** The test for a whole row looked for a column only by its exact name, and ignored the select list in `QUALIFY`.
- **Fix.** It makes the same search as any other name.
- **Cost.** Binding only; not measured.
- **Test.** `names.test`, which `MixedCaseNamesTest` also runs on stored names in mixed case.
