# A snapshot lacked a short-lived or replaced new file

- **Found by.** The model that made listings exact, while reading the code.
- **Symptom.** A snapshot could have later arrivals, but not a file that was created and removed within two passes, or one that a larger file replaced before its footer was read.
- **Cause.** No pass saw the first. The second was taken for a file that grows.
- **Fix.** On a local disk, inotify reports both. Without it, a file grows only if it keeps its inode. On S3 and network file systems no reader can see the first if it lives for less than a pass and arrivals never pause ([exact-listings.md](../exact-listings.md)). That stays open.
- **Test.** `WatchedUpdateTest.findsFilesThatLiveShorterThanOnePass` and `keepsNewFileThatIsReplacedBeforeEachRead`, `LargeDirectoryListingTest.keepsFileThatLargerOneReplacesBeforeItIsRead`. `regression/wrong_answers/s3_short_lived_files_are_missed.py` is expected to fail.
