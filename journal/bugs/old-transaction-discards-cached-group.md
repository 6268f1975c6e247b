# An old transaction made a worker discard a cached group again and again

- **Found by.** A model that read the [erasure of masked rows](masked-rows-stay-on-disk.md). A unit test confirmed it; it was not run on a cluster.
- **Symptom.** While scans of a snapshot before an Iceberg delete alternated with current ones every 15 s, the current scans got five groups in ten rounds, each of which had to be loaded from Parquet.
- **Cause.** After 15 s of scans that need erased rows, the group was discarded, and the next scan formed the new one. That was usually a current scan, whose group lacked the same rows.
- **Fix.** The scan that discards a group forms its successor, which serves both snapshots. The next round of erasure removes the rows again.
- **Cost.** The deleted rows are then cached until that round, as they already were if the old scan came first. One load remains for each round, so for each 30 minutes.
- **Test.** `IcebergTableTest.keepsGroupWhileOlderAndCurrentSnapshotAlternate`.
