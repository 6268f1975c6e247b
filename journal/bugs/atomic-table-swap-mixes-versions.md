# One swap of a symbolic link mixed two versions of a table

Found by a model that tested the system independently. With 60,000 files on one core, queries returned the new version plus a part of the old one.

**Cause.** After 500 ms no further pass started, and the union of the last two was published.

**Fix.** There is no union any more. Passes repeat until one is confirmed, and otherwise the previous snapshot serves until it expires:
[exact-listings.md](../exact-listings.md).

**Test.** `DirectoryListingTest.returnsOnlySetsThatStoreHasHadDuringUpdate` and `failsRetryablyIfRemovalsNeverPause`.
