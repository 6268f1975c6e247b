# A cold query failed with 58P01 before its 12 retries

- **Found by.** A model that tested the earlier fixes.
- **Symptom.** With reads of 4 s on S3 and ten replacements of its file, a query failed after 9 attempts and 43 s. Commit ab44bb69 answers it in 11 attempts.
- **Cause.** The [bound of 30 s](replaced-files-prolong-retries.md) on retries after changed files, which broke the promise of 12 retries.
- **Fix.** The bound applies only to queries whose attempts take much CPU time.
- **Test.** `regression/errors/cold_load_exceeds_retry_period.py`, which fails without the fix, and `RetryPolicyTest`.
