# A snapshot lacked a file that was replaced just after its arrival

- **Found by.** A model that tested the system independently. The finder's script is `replaced_arrival_leaves_gap.py`.
- **Symptom.** Without change notifications, about 1 in 70 snapshots had file N + 1 and no version of file N, which two renames had replaced.
- **Cause.** A listed file that had grown before its footer was read, and had the same inode, counted as still being written, and was deferred as a later arrival. ext4 gives the third version the inode of the first. A rewrite in place looks the same.
- **Fix.** Such a version counts as replaced, which voids the cutoff, unless the pass that found it saw that it had no trailer. The listing no longer reports inodes.
- **Rejected.** Counting every growing file as replaced would let a steady writer of files in place prevent all snapshots.
- **Cost.** Passes after the first of a refresh read four bytes of each new local file. Not timed.
- **Test.** `LargeDirectoryListingTest.defersGrowingArrivalOnlyIfItHadNoTrailer`.

## A version that no pass had seen

- **Symptom.** The finder's script still failed in most runs on busy cores.
- **Cause.** Traces of three failures showed one sequence. Both files arrived behind the pass that then chose its own end as the cutoff. The first was replaced after that, so the next pass took it for a later arrival, and included the second.
- **Fix.** A pass sees every name that exists at its start. If it finds no later version, that start is therefore an exact cutoff. Once a table's writer has replaced a new file, only such a pass chooses one.
- **Failed attempt.** Forgetting a replacement after four updates failed in one of two runs. Many updates see only the last version of each file.
- **Rejected.** Requiring that of every table would delay each large one whose arrivals never pause for one pass. Requiring two passes without any change would not have ended beside this writer.
- **Open.** The first replacement of a new file, and any on a store without a precise clock, fall under [what no listing can show](../exact-listings.md#what-no-listing-can-show).
- **Test.** `regression/wrong_answers/replaced_arrival_leaves_gap.py`.
