# One stalled file failed the queries of healthy tables

- **Found by.** A model that tested the later cluster fixes independently.
- **Symptom.** While one `open` was blocked, cold queries of other tables failed with 58030 and named that file. No release had this.
- **Cause.** A scan cannot tell whether its tasks wait for the stalled operation, and gave up after 3 s without progress.
- **Fix.** An operation counts as stalled after 5 s instead of 15, and a scan gives up after 18 s instead of 3.
- **Cost.** A query that needs the file fails after about 23 s instead of 18. Each finished read of its own tasks, or of a load for which it waits, restarts the 18 s.
- **Test.** `regression/errors/stalled_file_fails_other_tables.py`, `StallMonitorTest.reportsProgressOnlyToReadsThatMadeIt`, `LoadClaimsTest`.
