# A burst of queries on a large system table ended the coordinator

- **Found by.** A model that looked only for crashes, independently.
- **Symptom.** 100 clients read `system.queries`, with 21 MB of rows, from a coordinator of 128 MB. It exited with an `OutOfMemoryError`.
- **Cause.** A query was charged for at most a 64th of the pool in virtual rows, so that one large table would not fill the queue. Nothing counted the rest, nor the copy in the start message.
- **Fix.** The rest has a budget of its own, an eighth of the pool. A query that exceeds it fails with 53000, unless no other query has such rows. The start message reserves its copy until it is written.
- **Failed attempt.** Also reserving the encoder's buffer refused a single query of that history, which had succeeded before.
- **Cost.** Fewer queries of a very large system table run at once. Rows are still charged just after they are encoded. The encoder's buffer, one at a time for each worker, and a single query's rows beyond the budget are not reserved.
- **Test.** `regression/crashes/system_queries_burst_exhausts_coordinator_heap.py`, which fails without the fix.
