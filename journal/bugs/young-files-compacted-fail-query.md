# Files that were compacted within 0.2 s failed their queries

- **Found by.** The model that made listings exact, while measuring their cost.
- **Symptom.** In a table of 30,000 files, the queries of a tenant whose new files were compacted every 0.2 s used up their retries and failed with 58P01.
- **Cause.** Each snapshot had files that were deleted before a worker read them. The last check of a listing made it older by a full pass.
- **Fix.** The snapshot is that of the end of the listing. That alone still failed after 19 queries, because building and loading it also takes time. So while new files keep being lost, a refresh takes the instant after the next compaction.
- **Cost.** Such a refresh waits up to 0.5 s.
- **Open.** With 40 tenants that are compacted this fast at different times, no instant is free of files that are gone before a worker reads them, and 4 of 4 queries failed. An older instant has the same problem, and leaving the young files out gives a set that the table never had.
  A query also fails for another tenant's file in its file group. Skipping that file by its partition directory was rejected: without the footer, a worker cannot tell that the file does not store the column itself. Sending young files with their manifest was not built.
- **Test.** `WatchedUpdateTest.choosesInstantAfterCompactionIfNewFilesKeepBeingRemoved`, `regression/errors/young_files_compacted_fail_query.py`. `young_files_of_many_writers_fail_query.py` beside it is expected to fail.
