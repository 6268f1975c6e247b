# A long query retried for minutes while its files were replaced

- **Found by.** A model that ran the fault harness.
- **Symptom.** The query ran for 356 s, or 676 s, and then failed with 58P01.
- **Cause.** Its 13 attempts were bounded in number, and not in time.
- **Fix.** A changed file causes two retries, and further ones only for 30 s after the first. Open files cannot serve the old version; see [replaced-files.md](replaced-files.md).
- **Cost.** A query whose attempts take over 15 s fails at the third change, where a later attempt might have succeeded.
- **Test.** `regression/hangs/replaced_files_prolong_retries.py` and `RetryPolicyTest`.
