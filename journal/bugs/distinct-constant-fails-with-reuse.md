# DISTINCT of a constant failed once its state was cached

- **Found by.** A model that tested the core independently.
- **Symptom.** `SELECT count(DISTINCT 1), count(*)` of 100,000 rows gave XX000 from its third execution.
- **Cause.** `StateBuilder` counted the non-null values in the last column of every DISTINCT input. That of a constant has no column without grouping keys.
- **Fix.** It counts them only for the plans that use the count, which have exactly one DISTINCT column. 864 executions of constant and multi-column DISTINCT calls, with four kinds of key and three partition counts, then matched DuckDB.
- **Cost.** None known; not measured.
- **Test.** `regression/errors/distinct_constant_fails_with_reuse.py`.
