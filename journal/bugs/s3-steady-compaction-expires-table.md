# Steady compaction on S3 failed the queries of all tenants

- **Found by.** The model that fixed steady compaction on local disks, while testing S3.
- **Symptom.** With a listing of 0.2 s and a compaction every 0.1 s, the queries of an untouched tenant failed with 72000 after `--max-staleness`.
- **Cause.** No listing was free of removals, so no set of files was certain ([exact-listings.md](../exact-listings.md)).
- **Fix.** In place of the expired snapshot, one serves in which only the files that were removed during the listing are unreadable.
- **Cost.** Such a refresh takes 5 s and three or more passes. Queries that cannot exclude those files by partition directories still get 72000.
- **Test.** `DirectoryListingTest.knowsAllButRemovedFilesOfOneInstantIfRemovalsNeverPause`, `TableTrackerTest.servesPartialStateOnlyInPlaceOfExpiredOne`, `regression/errors/s3_steady_compaction_expires_table.py`. `regression/errors/s3_nonstop_removals_fail_whole_table.py` shows the remaining 72000, and is expected to fail.
