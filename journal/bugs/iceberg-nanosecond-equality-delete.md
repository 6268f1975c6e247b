# An equality delete on nanoseconds deleted its neighbors

Found by a model that tested the system independently. A key deleted three rows that were 100 ns apart.

**Cause.** Keys and rows are read as SQL timestamps, in microseconds.

**Fix.** The nanoseconds within the microsecond are compared as a further key column, so that column is decoded twice. A file that has the column only as a
default or partition value gives 0A000. The first attempt refused all such deletes, which also failed tables that had been read correctly.

**Test.** `IcebergTableTest.comparesNanosecondsOfEqualityDelete`.
