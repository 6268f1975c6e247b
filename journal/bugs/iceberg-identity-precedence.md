# A mapped column overrode an identity partition value

Found by a model that tested the system independently. In an imported Hive file with a column `tenant_id`, tenant 7 lost its rows and tenant 1 gained one.

**Cause.** The name mapping was tried before the partition value. For a field id that a file lacks, the specification has the opposite order.

**Fix.** The partition value comes first.

**Test.** `IcebergTableTest.prefersPartitionValueToMappedColumn`.
