# Valid Iceberg files were refused

Found by a model that tested the clients and connectors independently. A UUID column without its Parquet annotation gave 42804, and a name-mapped file failed
once all its columns were dropped.

**Cause.** Sixteen plain bytes were only bytea. And a file in which no current column was found counted as lacking a name mapping.

**Fix.** Sixteen bytes are read as a UUID if the table says so. Only a table without a name mapping refuses files without field ids.

**Test.** `regression/errors/iceberg_unannotated_uuid.py` and `IcebergTableTest.readsMappedFileWhoseColumnsWereAllDropped`.
