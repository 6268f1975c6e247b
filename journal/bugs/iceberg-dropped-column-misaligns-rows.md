# Dropping an Iceberg column misaligned cached rows

Found by a model that tested the clients and connectors independently. After DROP COLUMN on a table with an imported Hive file, 5,000 rows had `amount = 0`.

**Cause.** A part's descriptor held its partition values by column index. A cached group is copied to the new schema with all its descriptors, so one file lost
its tenant, and a load that lacked rows padded them.

**Fix.** Partition values are keyed by field id, so a descriptor means the same under every schema, and moving a column reloads nothing. A load from extracts
now fails if rows are missing.

**Test.** `IcebergTableTest.keepsPartsWithPartitionValuesWhenColumnsMove`.
