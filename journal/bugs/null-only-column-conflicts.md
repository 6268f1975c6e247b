# A column of NULLs conflicted with the real values

Found by a model that tested the system independently. A file that declared its NULLs as a list, as a struct or without statistics made the column fail with
42804.

**Cause.** Only the null count of a primitive column was used. A footer cannot tell a NULL list from an empty one.

**Fix.** Once a column has a conflict, the coordinator reads its chunks in the files whose footers allow only NULLs. That reads all of the table's footers once
more. Other tables pay nothing.

**Test.** `DirectoryTableTest.fitsNestedColumnOfNullsToAnyType`.
