# An unreadable Iceberg commit kept its deleted rows

- **Found by.** A model that tested recent fixes independently.
- **Symptom.** A commit removes a file, and has a missing or damaged manifest list, a truncated metadata file, or a summary that overstates its totals. Queries fail with 72000. All 140,000 removed rows were still in the disk tier after 100 s, although the store answered.
- **Cause.** These failures have the codes of an outage, 58030 and 58P01. `TableTracker` then kept the previous snapshot, and [its parts](unreadable-table-keeps-deleted-rows.md), without a time limit.
- **Fix.** `StoreFileIo` marks the failures that are an answer of the store: damaged content, a denial, or a missing file whose local directory exists. Once each refresh has had such a failure for longer than `--refresh-interval` plus `--max-staleness`, the table's parts are retired. Any other outcome restarts that period. Queries keep their SQLSTATE.
- **Rejected.** A time limit for all read errors would erase a table's cache in a long outage. Erasing at the first missing or truncated file would do so while a writer is still at work, or a mount is absent.
- **Cost.** A table whose commit stays unreadable for about a minute, with default options, is loaded again afterwards. A REST catalog that cannot read the metadata file answers as in an outage, so there the rows stay.
- **Tests.** `regression/lost_changes/unreadable_commit_keeps_deleted_rows.py`, `IcebergTableTest.retiresPartsOnceCommitStaysUnreadable` for seven kinds of damage, and `TableTrackerTest.restartsPeriodOfUnreadableCommitAfterOutage` fail without the fix. `IcebergTableTest.keepsPartsWhileCommitIsOnAbsentMount` covers the mount.
