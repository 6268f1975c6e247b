# A complete Iceberg table of ClickHouse was refused

- **Found by.** A model that tested the recent fixes independently.
- **Symptom.** After ClickHouse 26.7 had inserted 3 million rows, queries failed with 58030. No release had this.
- **Cause.** The [test for truncated manifest lists](iceberg-truncated-manifest-list.md) compared the snapshot summary with the list's declared counts. ClickHouse declares one file for each manifest.
- **Fix.** The test runs after the manifests are read, and also accepts the number of their live entries.
- **Cost.** The manifests of a truncated list are read before it is refused.
- **Test.** `regression/errors/iceberg_clickhouse_table_is_refused.py`.
