# Deleting hard links outside a table expired it

- **Found by.** A model that reviewed the storage fixes independently.
- **Symptom.** While files arrived as hard links and their old names were deleted, no refresh ended. No release had this.
- **Cause.** The check of links after a watched listing used another hash once a file had only one name.
- **Fix.** It compares the inode, size and modification time of every link.
- **Test.** `WatchedUpdateTest.takesDeletionOfOtherHardLinkForNoChange`.
