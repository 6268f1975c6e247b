# A snapshot lacked a short-lived or replaced new file

- **Found by.** The model that made listings exact, while reading the code.
- **Symptom.** A snapshot could have later arrivals, but not a file that was created and removed within two passes, or one that a larger file replaced before its footer was read.
- **Cause.** No pass saw the first. The second was taken for a file that grows.
- **Fix.** On a local disk, inotify reports both. Without it, a file grows only if it keeps its inode. On S3 and network file systems no reader can see the first ([exact-listings.md](exact-listings.md)).
- **Test.** `WatchedUpdateTest.findsFilesThatLiveShorterThanOnePass` and `keepsNewFileThatIsReplacedBeforeEachRead`, `LargeDirectoryListingTest.keepsFileThatLargerOneReplacesBeforeItIsRead`.
