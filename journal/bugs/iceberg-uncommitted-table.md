# An uncommitted Iceberg table was served as a plain directory

Found by a model that tested the system independently. During CREATE TABLE AS SELECT, `count(*)` grew with each data file before the commit.

**Cause.** A directory without a metadata file was read as plain Parquet files.

**Fix.** A file below the table's `data/` whose columns all have field ids fails the table with 42P01. That also covers a table whose metadata was deleted
first. The footer key `iceberg.schema` was not used, because a writer need not set it. A plain table of such files must rename that directory.

**Test.** `IcebergTableTest.refusesDataFilesBeforeFirstCommit`.
