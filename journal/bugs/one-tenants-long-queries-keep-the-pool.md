# One tenant's long queries kept another tenant's query queued

- **Found by.** A model that tested hangs independently.
- **Symptom.** Beside 12 recursive queries on a worker of 256 MB, another tenant's query of 3 s was preempted, queued, and had no result after 35 s. In four other runs with 12 or 18 of them it ended.
- **Cause.** Among queries that are not light or short, only age decided who preempts, and a queued attempt preempted nobody. Recursive queries do not spill.
- **Fix.** A request that has waited for 10 s preempts attempts of its own priority or a lower one whose tenant would still hold more than its own. Except for the oldest attempt, age no longer lets a tenant preempt one that holds less than its other attempts do. Four executions in one run then took 3.7 to 15 s, on cores that also ran tests.
- **Cost.** The preempted query starts again. Many tenants with one endless query each can still keep a further long query queued.
- **Test.** `MemoryArbitratorTest.longQueryPreemptsATenantWhoseOlderQueriesFillThePool` and `tenantWithManyQueriesPreemptsAnotherOnlyForTheOldest`.
