# A starting coordinator's snapshot lacked a file that was being replaced

- **Found by.** The checker of clients' requests under faults, in 1 of 12,625 requests.
- **Symptom.** A query lacked all rows of an old file, which a rename had replaced while its coordinator started.
- **Cause.** The file changed between the first pass and the read of its footer. Its larger version counted as a file that is still being written, and was deferred as a later arrival. That sequence comes from the record's times and the code, and the test reproduces it.
- **Fix.** A new version of a file of the first pass is a replacement, which starts the confirmation again.
- **Failed attempt.** Comparing file ids made every growing file a removal, because the id includes the modification time.
- **Cost.** A further pass at the start.
- **Open.** In later refreshes, a file that is replaced in this way just after its arrival is deferred by one refresh. That needs the inode in the listing, and has no test.
- **Test.** `LargeDirectoryListingTest.keepsFileThatLargerOneReplacesBeforeItIsRead`.
