# The history kept tenant values of any length

- **Found by.** A model that looked only for crashes, independently.
- **Symptom.** 240 queries with `tenant_id = $1` and values of 1 MB ended a coordinator of 256 MB.
- **Cause.** The value became the name of the charged tenant, which each query's record keeps.
- **Fix.** A value of over 1,024 characters, the limit of `sluice.tenant`, names no tenant. Such a query is charged to its user.
- **Cost.** None for shorter values.
- **Test.** `regression/crashes/long_tenant_values_exhaust_coordinator_heap.py`.
