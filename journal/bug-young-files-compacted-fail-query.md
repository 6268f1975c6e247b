# Files that were compacted within 0.2 s failed their queries

- **Found by.** The model that made listings exact, while measuring their cost.
- **Symptom.** In a table of 30,000 files, the queries of a tenant whose new files were compacted every 0.2 s used up their retries and failed with 58P01.
- **Cause.** Each snapshot had files that were deleted before a worker read them. The last check of a listing made it older by a full pass.
- **Fix.** The snapshot is that of the end of the listing. That alone still failed after 19 queries, because building and loading it also takes time. So while new files keep being lost, a refresh takes the instant after the next compaction.
- **Cost.** Such a refresh waits up to 0.5 s. Several tenants that are compacted this fast at different times can still fail.
- **Test.** `WatchedUpdateTest.choosesInstantAfterCompactionIfNewFilesKeepBeingRemoved`, `regression/errors/young_files_compacted_fail_query.py`.
