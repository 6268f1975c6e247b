# A bound user's plans depend on other tenants' rows

- **Found by.** A model that reviewed the isolation of tenants.
- **Symptom.** With the same own rows and 3 million of another tenant in the same file, `EXPLAIN` and the console show other stages, partitions and join sides. Since a plan follows the files' minimums and maximums, it can reveal bounds of other tenants' values.
- **Cause.** Estimates come from the statistics of files, which tenants share.
- **Checked.** In seven statements, every row count that `EXPLAIN ANALYZE` and `/v1/query/ID` show such a user was of its own rows; [the others are withheld](bound-user-sees-placement.md).
- **Open.** No code was changed. Without statistics, joins of bound users would get arbitrary orders. Withholding plans would break documented uses of `EXPLAIN` and the console, and the query's time would reveal the same.
- **Test.** `regression/lost_changes/plan_depends_on_other_tenants.py`, which is expected to fail.
