# Light queries failed for the tenants that were being compacted on S3

- **Found by.** The model that checked the argument in [exact-listings.md](../exact-listings.md).
- **Symptom.** While removals never paused, 4 of 60 light queries failed with 72000.
- **Cause.** A partial snapshot is uncertain of the partitions that lost files during its listing, and served until the next refresh.
- **Fix.** Such a query waits for up to four refreshes.
- **Cost.** It takes seconds, and a query of the whole table gets its 72000 after up to 20 s instead of at once.
- **Test.** `regression/errors/s3_compacted_tenant_fails_light_query.py`.
