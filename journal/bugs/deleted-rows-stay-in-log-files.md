# Deleted rows stayed in files of the disk tier

Found by an earlier audit of the code by a model. A file kept them until half of it was obsolete. A group that was evicted while its rewrite waited kept its
records until the log wrapped.

**Cause.** Deleting a group only counted its bytes as obsolete, and only a finished rewrite deleted the old group.

**Fix.** The records of a deleted group are overwritten with zeros, which writes a merged group's inputs once more. A rewrite that finds its group gone deletes
the records. The values of deleted rows in dictionaries that other rows use were [erased later](../dictionary-erasure.md).

**Test.** `DiskTierTest.erasesDeletedRowsFromFileThatOtherRecordsKeep` and `deletesGroupThatIsEvictedWhileItsRewriteWaits`.

A dictionary is now [erased with its last column](unused-dictionary-stays-on-disk.md). For values in one that stays, these designs were examined, and none was built:

| Design | Why not |
|---|---|
| A new dictionary after each deletion | It rewrites the tenant's column in all groups and tables, in memory and on disk, for each removed file. Waiting for enough deleted rows bounds that cost, but promises nothing for one file. |
| Overwriting the unused entries on disk | It needs the codes of all stored columns. A load that meanwhile reuses such a code from memory would be restored with a wrong value. |
| A dictionary in each stored column | Each miss would hash its values again, and could not read only a time range. The values would still stay in memory. |
