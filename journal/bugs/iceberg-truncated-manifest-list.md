# A truncated manifest list made an Iceberg table empty

- **Found by.** A model that tested the clients and file formats independently.
- **Symptom.** A table whose manifest list was incomplete during a refresh had no rows, also after the file was complete.
- **Cause.** Avro takes an incomplete block for the end of the file, and the result stayed until the next commit.
- **Fix.** Each manifest list and manifest must end with its sync marker. A list that ends between two blocks passes that test, so it must also declare, or [its manifests hold](iceberg-clickhouse-table-is-refused.md), at least as many files as the totals of the snapshot summary, if there are any. Otherwise the refresh fails with 58030, and the next one reads the list again, through a copy of the snapshot because iceberg-core retains the first result. The cost: a table whose writer records too high totals is refused too. Without totals, a truncation exactly between blocks cannot be detected.
- **Test.** `IcebergTableTest.refusesTruncatedManifestListUntilItIsComplete`.
