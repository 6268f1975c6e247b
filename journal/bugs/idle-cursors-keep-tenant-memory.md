# Idle cursors kept all of a tenant's memory limit

- **Found by.** A model that tested hangs independently.
- **Symptom.** The tenant's light queries failed with 53200 for as long as the cursors were open.
- **Cause.** Memory was revoked only for the node's limit.
- **Fix.** Idle cursors above a quarter of the tenant's limit spill and spool. A minimum or a read that only client-blocked attempts keep from fitting revokes them, as it does for the pool. Keeping half of the limit free for each admission was rejected: a tiny query would have aborted an export.
- **Cost.** Under `--tenant-memory`, an unordered idle cursor can now fail with 53000.
- **Test.** `regression/hangs/idle_cursors_keep_tenant_memory.py`; `MemoryArbitratorTest.idleCursorLosesItsShareOfTheTenantLimitOnlyToARequestThatNeedsIt`.
