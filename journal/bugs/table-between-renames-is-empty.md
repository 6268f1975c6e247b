# A table between two renames was empty

Found by a model that tested the system independently. During `mv events .old; mv .new events`, `count(*)` returned 0.

**Cause.** The listing took a missing directory for an empty one, and its existence was checked only afterwards.

**Fix.** The pass itself reports a missing directory, which fails the refresh with a transient error.

**Test.** `DirectoryTableTest.countsEachRowOnceWhilePathMovesBackAndForth`.
