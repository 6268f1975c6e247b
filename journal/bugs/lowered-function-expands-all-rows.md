# A function ran below a selective join

- **Found by.** A model that tested the fixes of the planner independently.
- **Symptom.** `unnest` or `generate_series` expanded 200,000 rows instead of one user's, and timed out. No release had this.
- **Cause.** [a fix](unnest-after-comma-join-is-quadratic.md) moved the function below every join for which its result could be a key.
- **Fix.** It moves only if one of the two relations has no other key.
- **Test.** `regression/hangs/lowered_function_expands_all_rows.py`.
