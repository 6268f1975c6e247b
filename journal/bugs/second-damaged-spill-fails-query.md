# Damaged spill files on two workers fail a query

- **Found by.** A model that ran the [soak](../memory-under-load.md#soak).
- **Symptom.** An export failed with XX001 when spill files were damaged on one worker, and 12 s later on another.
- **Cause.** `RetryPolicy` allows a query one retry for damage, whichever worker reports it.
- **Fix.** Each worker that reports a checksum, read or write error of a spill file permits one retry, and further attempts avoid all these workers while there are others. Other damage and I/O errors keep their single retry: a damaged Parquet page fails on every worker, and would have taken up to 13 attempts. Both kinds have the same SQLSTATEs, so `SpillFile` recognizes its errors by their message prefixes, which leaves the protocol unchanged.
- **Cost.** If all spill disks are broken, a query fails after one attempt more than there are workers, at most 13, instead of after two.
- **Test.** `RetryLimitsTest.retriesOnceForEachWorkerWithDamagedSpillFiles` and `regression/errors/second_damaged_spill_fails_query.py`. The script could also damage the third attempt, so it now opens the files before it reads the attempt count.
