# Files that were compacted within 0.2 s failed their queries

- **Found by.** The model that made listings exact, while measuring their cost.
- **Symptom.** In a table of 30,000 files, the queries of a tenant whose new files were compacted every 0.2 s used up their retries and failed with 58P01.
- **Cause.** Each snapshot had files that were deleted before a worker read them. The last check of a listing made it older by a full pass.
- **Fix.** The snapshot is that of the end of the listing. That alone still failed after 19 queries, because building and loading it also takes time. So while new files keep being lost, a refresh takes the instant after the next compaction.
- **Cost.** Such a refresh waits up to 0.5 s.
- **Open.** With 40 tenants that are compacted this fast at different times, no instant is free of files that are gone before a worker reads them, and 4 of 4 queries failed. An older instant has the same problem, and leaving the young files out gives a set that the table never had.
  Another tenant's lost file no longer fails a query, since parts [carry the keys that their files override](denied-object-hides-rows-of-neighbors.md): beside 38 such writers, the two tenants that only appended passed all 42 queries of the runs below.
  Sending young files with their manifest was not built.
- **Failed attempt.** Removing the waits of a refresh, so that a snapshot is younger when a worker reads it. All processes shared two cores. The cells count the queries that passed, of six by two compacted tenants, in one run each:

  | Waits | 10 old files | 20,000 old files |
  |---|---|---|
  | Unchanged | 0 | 0 |
  | Unchanged, but files live for 1 s | | 6 |
  | None for a compaction | 4 | 1 |
  | None for a compaction or a verification | 6 | 0 |

  The large table stays slower than its files' lives, and the two waits are the fixes of this bug and of [wrong bounds](tenant-and-time-bounds-are-not-verified.md). Both were kept.
- **Test.** `WatchedUpdateTest.choosesInstantAfterCompactionIfNewFilesKeepBeingRemoved`, `regression/errors/young_files_compacted_fail_query.py`. `young_files_of_many_writers_fail_query.py` beside it is expected to fail.
