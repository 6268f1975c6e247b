# A moved directory was counted twice

Found by a model that tested the system independently. After `mv events/batch-1 events/archive/2024/`, `count(*)` included the directory twice until the next
refresh.

**Cause.** One pass saw the files under both paths, found no removal, and was published. It deferred only files with a new change time, and renaming a directory
leaves those of its files alone.

**Fix.** Every pass that finds a change needs a confirming one, and a local pass reads the status of each directory again at its end.
[exact-listings.md](../exact-listings.md) has the rules and their cost.

**Test.** `DirectoryTableTest.countsEachRowOnceWhilePathMovesBackAndForth`.
