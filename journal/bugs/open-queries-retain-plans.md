# The plans of open queries ended a coordinator

- **Found by.** A model that looked only for crashes, independently.
- **Symptom.** About 90 open or queued queries, each a different statement of 1 kB on a table of 500 columns, ended a coordinator of 256 MB. Its pool showed 14 MB beside 228 MB of live heap.
- **Cause.** Only the plan cache counted a plan. Each query kept its own, of 2.6 MB, after the eviction.
- **Fix.** `RetainedPlans` reserves each distinct plan of an unfinished query. A tenant's may take an eighth of the pool, and all three sixteenths. A further one fails with the retryable 53000.
- **Cost.** Fewer different large statements are open at once. A plan that is also cached counts twice, and each query takes one more lock at its start and its end. The time was not measured.
- **Test.** `regression/crashes/open_queries_retain_plans.py`, which fails without the fix.
