# Steady compaction expired a large table

- **Found by.** A model that reviewed the storage fixes independently.
- **Symptom.** One of 10,000 tenants was compacted every 0.25 s, and after 35 s all queries of the table failed with 72000.
- **Cause.** A set of files counted as exact only after two passes without a removal. Skipping unchanged directories did not make a pass short enough.
- **Fix.** On a local disk a refresh follows inotify's events, so removals need not pause. [exact-listings.md](../exact-listings.md) has the design, and shows why no reader of S3 can do the same.
- **Cost.** One watch for each directory during the refresh of a changing table. Not timed.
- **Test.** `WatchedUpdateTest.needsNoPauseOfRemovals`, `regression/errors/steady_compaction_expires_table.py`.
