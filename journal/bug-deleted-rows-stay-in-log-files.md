# Deleted rows stayed in files of the disk tier

Found by an earlier audit of the code by a model. A file kept them until half of it was obsolete. A group that was evicted while its rewrite waited kept its
records until the log wrapped.

**Cause.** Deleting a group only counted its bytes as obsolete, and only a finished rewrite deleted the old group.

**Fix.** The records of a deleted group are overwritten with zeros, which writes a merged group's inputs once more. A rewrite that finds its group gone deletes
the records. The values of deleted rows still stay in dictionaries that other rows use: removing them would change the codes of all of a tenant's segments.

**Test.** `DiskTierTest.erasesDeletedRowsFromFileThatOtherRecordsKeep` and `deletesGroupThatIsEvictedWhileItsRewriteWaits`.
`regression/lost_changes/deleted_values_stay_in_dictionaries.py` is expected to fail.
