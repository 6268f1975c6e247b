# Staged names with "=" were read

Found by a model that tested the system independently. `_tenant=7.parquet` and `_tmp_day=2/` doubled rows, although the manual says that such names are ignored.

**Cause.** Names with "=" were exempt, as in Spark, for partition columns that start with an underscore.

**Fix.** The exemption is gone: nothing tells such a partition from a staged one. The cost is that directories such as `_day=1` must be renamed.

**Test.** `DirectoryTableTest.recognizesDataFilesByContentAndCountsTheOthers`.
