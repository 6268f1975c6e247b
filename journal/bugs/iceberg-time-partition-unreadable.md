# One unreadable file failed the queries of all days

Found by a model that tested the system independently. In a table partitioned by `day(ts)`, a damaged file of one day failed queries of another.

**Cause.** Only identity partitions and the tenant's bounds were known of a file without a footer.

**Fix.** The manifest's bounds are also kept for the columns of time and truncate partitions.

**Test.** `IcebergTableTest.limitsDamageToRangeOfItsPartition`.
