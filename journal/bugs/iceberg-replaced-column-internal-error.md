# Replacing an Iceberg column gave XX000

Found by a model that tested the clients and connectors independently. A new text column got the former index of a partition column.

**Cause.** That of [iceberg-dropped-column-misaligns-rows.md](iceberg-dropped-column-misaligns-rows.md).

**Fix.** The same.

**Test.** `IcebergTableTest.keepsPartsWithPartitionValuesWhenColumnsMove`.
