# A light query's large result waited behind heavy queries

- **Found by.** A model that reviewed the admission fixes independently.
- **Symptom.** Beside 60 heavy joins and no cursor, a query of 5,000 rows timed out. No release had this.
- **Cause.** The [fix for idle cursors](idle-cursors-of-many-tenants.md) took every result above 256 kB out of the headroom. Whether a client will read is unknown until rows have left, and then the attempt cannot be stopped.
- **Fix.** The coordinator holds the result of an attempt in the headroom back until it is complete, within `HoldBackBudget`, so its client cannot keep the worker's memory. A larger result queues again, also for a separate share of the headroom that takes two attempts.
- **Failed attempt.** Keeping all results in the headroom until idle attempts hold 60% of the pool passed the script in one of two runs. It also showed that [minimums exceeded a tenant's limit](minimum-exceeds-tenant-limit.md).
- **Cost.** A sixteenth of a coordinator's pool, and 3% more of a worker's. On a full worker, the first row of a large result comes later, and up to 16 MB are computed twice. The demand of an attempt has one more byte. Speed was not measured.
- **Test.** `regression/hangs/large_light_result_waits_behind_heavy.py`, `AdmissionTest.returnsLargeResultsOfLightQueriesWhileThePoolIsFull` and `returnsALargeResultWhileCursorsOfManyTenantsWaitForTheHeadroom`.
