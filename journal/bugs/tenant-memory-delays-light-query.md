# A light query waited behind its tenant's joins

- **Found by.** A model that tested the system independently, as a lead. The model that fixed the stalls reproduced it.
- **Symptom.** With `--tenant-memory 64MB` and 12 joins of the tenant, its query of 100,000 rows was queued for 10 s, even with the [headroom](heavy-joins-block-light-queries.md).
- **Cause.** The joins were predicted to be short, so each in turn got the tenant's share of the headroom for 2.1 s of CPU time, oldest first.
- **Fix.** The headroom goes to the newest request. Once an attempt has been stopped there, its statement is not short for half as many rows or more, until such an execution completes within 0.54 s. The light query's slowest executions then had no wait in the queue.
- **Cost.** A light execution of that same statement and size gets no headroom meanwhile. Heavy queries of different statements can each delay a large light one by 2.1 s of CPU time.
- **Test.** `AdmissionTest.triesOnlyOneOfManyEqualHeavyQueriesAsAShortOne`.
