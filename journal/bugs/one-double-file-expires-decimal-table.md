# One file of doubles stopped the refresh of a large table of decimals

- **Found by.** A model that tested the recent fixes independently.
- **Symptom.** After one row with a double arrived beside 300 million or more prices in `decimal(38, 18)`, it stayed invisible, and after about 35 s every query of the table failed with 72000.
- **Cause.** [An earlier fix](one-double-file-breaks-exact-column.md) made the refresh read every decimal between short bounds, to find one that a double cannot hold.
- **Fix.** It reads the first 65,536 rows of the 32 largest such files. The sample depends only on the table's files, so coordinators agree on the type.
- **Rejected without a trial.** Treating all such decimals as exact would make the column unreadable in the files of one type, even for ordinary prices. Trusting the bounds again would restore the earlier bug for columns in which most values are long.
- **Cost, still open.** If no sampled value is long, the column widens to a double, and reading a long one fails with 22003. The type can also change when larger files replace the sample. `regression/errors/unsampled_long_decimal_fails.py` is the expected failure. Leaves without bounds are still read in full within the refresh; that was not measured on a large table. A complete fix would read in the background.
- **Test.** `SchemaMergerTest.limitsSampledRowsOfDecimalsWithBounds` and `samplesLargestFilesInAnyOrderOfArrival`.
