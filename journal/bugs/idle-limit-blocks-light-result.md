# The limit on idle memory delayed a light query's large result

- **Found by.** A model that reviewed the admission fixes independently.
- **Symptom.** Beside idle cursors with 64% of the pool, a query of 5,000 rows timed out. No release had this.
- **Cause.** The [first limit for many tenants](idle-cursors-of-many-tenants.md) admitted only into the headroom from 60% on, and a result above 256 kB could not stay there.
- **Fix.** Admission continues up to 80% of the pool. Only an attempt that the pool would no longer admit queues again.
- **Test.** `regression/hangs/idle_limit_blocks_light_result.py`.
