# A session waited for its own idle cursors

- **Found by.** A model that tested the admission fixes independently.
- **Symptom.** Three idle join cursors held 53% of the pool, and a lookup in their session timed out. Running joins that waited for a stage on another worker had the same effect. No release had this.
- **Cause.** The first [limit on idle memory](stalled-cursors-block-all-tenants.md) admitted nothing of such a tenant from half of the pool on, and took any wait for credit as a stopped client.
- **Fix.** Only a wait for the client counts. The limit begins at 68% of the pool, and admits one further attempt at a time.
- **Cost.** If that attempt becomes idle too, the tenant's queries wait, apart from [short ones](own-cursors-delay-light-query.md).
- **Test.** `regression/hangs/idle_join_cursors_block_own_tenant.py`. The wait for another worker has [its own entry](heavy-join-counts-as-idle.md).
