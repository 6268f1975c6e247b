# A cold query failed with 58P01 before its 12 retries

- **Found by.** A model that tested the earlier fixes.
- **Symptom.** With reads of 4 s on S3 and ten replacements of its file, a query failed after 9 attempts and 43 s. Commit ab44bb69 answers it in 11 attempts.
- **Cause.** The [bound of 30 s](replaced-files-prolong-retries.md) on retries after changed files, which broke the promise of 12 retries.
- **Fix.** The bound is removed. Counting only CPU time, or only attempts that load nothing, would still fail a long query that its fourth attempt completes.
- **Cost.** A long query whose files never stop changing again takes 13 attempts to fail.
- **Test.** `regression/errors/cold_load_exceeds_retry_period.py`, which fails without the fix, and `RetryPolicyTest`.
