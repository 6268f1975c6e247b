# The decimal searches of many tables stall a coordinator (open)

- **Found by.** A model that read the recent fixes suspected it, and another confirmed it.
- **Symptom.** 300 tables of 3 million decimals from Polars each got a file of doubles. A coordinator of 256 MB on two cores then ran over 100 search threads, and queries of another table exceeded a timeout of 3 s. One refresh failed with 53200.
- **Cause.** `LongDecimalFinder` starts a thread for each table, and nothing bounds their number.
- **Rejected, without building it.** With a fixed pool of threads, a refresh that [awaits its first rows](one-double-file-expires-decimal-table.md) would queue behind other tables' runs of a minute, or behind a blocked read, until its table expires. A fix needs runs that can be suspended within a file.
- **Test.** `regression/hangs/decimal_searches_delay_other_tables.py` is an expected failure.
