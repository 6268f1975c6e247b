# A query's waits added up across its attempts

- **Found by.** Models that tested hangs independently.
- **Symptom.** If no worker got replies from S3, a query failed after 41 to 43 s. With bodies that arrived at one byte in 2 s it took 50 s, and earlier up to 69 s on overloaded cores.
- **Cause.** Each read, scan and attempt had timeouts of its own, and a retry began them again. Only the waits for links were summed.
- **Fix.** `ProgressWatchdog` has one clock for all attempts of a query. Workers report whether an attempt has run a step, has completed a read, or queues for a thread or for memory. Once a query has met a fault, 26 s without any of that fail it with 08006. After 6 s, an interactive one is hedged without the workers whose reads are stalled.
- **Rejected.** CPU time as the sign of progress: a read that times out takes some too. Failing a query that has met no fault: an overload would then cause errors. Restarting a heavy query after 6 s: it would lose its work to a short outage.
- **Failed attempt.** The clock at first ran on through attempts that found a replaced file, and failed `cold_load_exceeds_retry_period.py`. An attempt that ends for another cause than a fault now resets it.
- **Found with it.** A worker answered no probe while it created its S3 client, because its count of read bytes took the same monitor. The resulting hedge hid the first stalled read from the script. The count takes no monitor now, and the hedge for that read ends its query after 6.8 s.
- **Cost.** A retry that starts after 21 s of waiting has only 5 s to show progress. The error of a total outage is 08006 instead of 58030. The status message has a further byte for each attempt.
- **Test.** `regression/hangs/stalled_s3_reads_exceed_30_s.py`, where both queries now fail after 26 s; `ProgressWatchdogTest`.
