# A starting coordinator's snapshot lacked a file that was being replaced

- **Found by.** The checker of clients' requests under faults, in 1 of 12,625 requests.
- **Symptom.** A query lacked all rows of an old file, which a rename had replaced while its coordinator started.
- **Cause.** The file changed between the first pass and the read of its footer. Its larger version counted as a file that is still being written, and was deferred as a later arrival. That sequence comes from the record's times and the code, and the test reproduces it.
- **Fix.** A new version of a file of the first pass is a replacement, which starts the confirmation again.
- **Failed attempt.** Comparing file ids made every growing file a removal, because the id includes the modification time.
- **Cost.** A further pass at the start.
- **Later refreshes** had [the same bug](replaced-arrival-leaves-gap.md), whose fix replaces this one.
- **Test.** `LargeDirectoryListingTest.keepsFileThatLargerOneReplacesBeforeItIsRead`.
