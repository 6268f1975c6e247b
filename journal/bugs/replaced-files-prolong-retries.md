# A long query retried for minutes while its files were replaced

- **Found by.** A model that ran the fault harness.
- **Symptom.** The query ran for 356 s, or 676 s, and then failed with 58P01.
- **Cause.** Its 13 attempts are bounded in number, and not in time.
- **Failed attempt.** Allowing two retries, and further ones only for 30 s, [failed queries that had succeeded](cold-load-exceeds-retry-period.md), and was undone. No attempt can know whether the replacements will go on. Open files cannot serve the old version; see [replaced-files.md](../replaced-files.md).
- **Fix.** The bound applies only if the attempts average over a core-second. Light queries and those that wait for storage keep their 12 retries. The cost: a heavy query that a fourth attempt after 30 s would have completed now fails with the retryable 58P01.
- **Test.** `regression/hangs/replaced_files_prolong_retries.py` and `RetryPolicyTest`.
