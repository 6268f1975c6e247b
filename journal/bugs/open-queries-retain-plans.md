# The plans of open queries ended a coordinator

- **Found by.** A model that looked only for crashes, independently.
- **Symptom.** About 90 open or queued queries, each a different statement of 1 kB on a table of 500 columns, ended a coordinator of 256 MB. Its pool showed 14 MB beside 228 MB of live heap.
- **Cause.** Only the plan cache counted a plan. Each query kept its own, of 2.6 MB, after the eviction.
- **Fix.** `RetainedPlans` reserves each distinct plan of an unfinished query. A tenant's may take an eighth of the pool, and all three sixteenths. A further one fails with the retryable 53000.
- **Two faults of that fix,** which a model found that tested it independently. Two tenants' idle cursors filled the total, so that all other statements were refused. Beyond it, a tenant may now hold a 32nd of what remains of a quarter of the pool; dozens of tenants can still use that up, which the expected failure `idle_cursors_of_many_tenants_exhaust_plan_memory.py` shows with 65 on a coordinator of 128 MB.
  And the portal of an ended `EXPLAIN ANALYZE` kept its plan through the function that builds its report, which the query now drops.
- **Open.** Sessions without a tenant count toward their user, so 17 idle cursors of the operator's user can fail its `pg_stat_activity` with 53000. A model found that in an independent test, and no fix was tried. `idle_cursors_without_tenant_block_operator.py` is an expected failure.
- **Cost.** Fewer different large statements are open at once. A plan that is also cached counts twice, and each query takes one more lock at its start and its end. The time was not measured.
- **Test.** `regression/crashes/open_queries_retain_plans.py`, which fails without the fix, and `idle_cursor_plans_block_all_queries.py` and `ended_portals_retain_plans.py` beside it.
