# A file URI cut off partition names

Found by a model that tested the system independently. With `--data file:///path`, the directory `tenant_id=1` gave the column `_id`.

**Cause.** The table's location kept the scheme, listings did not, and paths were cut at the location's length.

**Fix.** The URI becomes a path when the storage is created.

**Test.** `DirectoryTableTest.readsPartitionsBelowFileUri`.
