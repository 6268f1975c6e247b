# One file of doubles stopped the refresh of a large table of decimals

- **Found by.** A model that tested the recent fixes independently.
- **Symptom.** After one row with a double arrived beside 300 million or more prices in `decimal(38, 18)`, it stayed invisible, and after about 35 s every query of the table failed with 72000.
- **Cause.** [An earlier fix](one-double-file-breaks-exact-column.md) made the refresh read every decimal between short bounds, to find one that a double cannot hold.
- **First fix.** It read the first 65,536 rows of the 32 largest such files. The sample depends only on the table's files, so coordinators agree on the type.
- **Rejected without a trial.** Treating all such decimals as exact would make the column unreadable in the files of one type, even for ordinary prices. Trusting the bounds again would restore the earlier bug for columns in which most values are long.
- **Its cost.** If no sampled value was long, the column widened to a double for good, and reading a long one failed with 22003.
- **Fix.** `LongDecimalFinder` reads all such decimals on a thread of its own, smallest files first, and leaves a file at its first long value. The final type depends only on the files. A refresh waits for two million rows, and not for a time, so a small table has its final type at once on any machine.
- **Cost.** Beside 301 million decimals, whose last file had the only long one, the double was visible after 4 s and the search ended 25 s later, on two busy cores. In a large table the 22003 lasts until the search reaches a long value, and each coordinator repeats the search after a restart. Leaves without bounds are still read in full within the refresh.
- **Test.** `SchemaMergerTest.findsLongDecimalBeyondAwaitedRowsInBackground` and `regression/errors/unsampled_long_decimal_fails.py`. `late_long_decimal_fails.py` shows the remaining 22003, as an expected failure.
