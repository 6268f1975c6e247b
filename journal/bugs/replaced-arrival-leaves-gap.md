# A snapshot lacked a file that was replaced just after its arrival

- **Found by.** A model that tested the system independently. The finder's script is `replaced_arrival_leaves_gap.py`.
- **Symptom.** Without change notifications, about 1 in 70 snapshots had file N + 1 and no version of file N, which two renames had replaced.
- **Cause.** A listed file that had grown before its footer was read, and had the same inode, counted as still being written, and was deferred as a later arrival. ext4 gives the third version the inode of the first. A rewrite in place looks the same.
- **Fix.** Such a version counts as replaced, which voids the cutoff, unless the pass that found it saw that it had no trailer. The listing no longer reports inodes.
- **Rejected.** Counting every growing file as replaced would let a steady writer of files in place prevent all snapshots.
- **Cost.** Passes after the first of a refresh read four bytes of each new local file. Not timed.
- **Test.** `LargeDirectoryListingTest.defersGrowingArrivalOnlyIfItHadNoTrailer`.
