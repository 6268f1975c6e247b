# A long query retried for minutes while its files were replaced

- **Found by.** A model that ran the fault harness.
- **Symptom.** The query ran for 356 s, or 676 s, and then failed with 58P01.
- **Cause.** Its 13 attempts are bounded in number, and not in time.
- **Failed attempt.** Allowing two retries, and further ones only for 30 s, [failed queries that had succeeded](cold-load-exceeds-retry-period.md), and was undone. No attempt can know whether the replacements will go on. Open files cannot serve the old version; see [replaced-files.md](../replaced-files.md).
- **State.** Open. `statement_timeout` bounds the time, and an Iceberg table keeps its old files.
- **Test.** `regression/hangs/replaced_files_prolong_retries.py`, an expected failure.
