# Two tenants' idle cursors blocked every query

- **Found by.** A model that tested the system independently.
- **Symptom.** Beside 80 idle cursors, `SELECT 1` and the system tables stayed queued.
- **Cause.** Idle attempts kept minimums that they did not use, and two tenants could fill the budget with them.
- **Fix.** After 0.5 s of waiting for its client, an attempt returns the unused part of a small minimum. Large minimums stay, because an attempt may have one after it ran out of memory. While queries hold 68% of the pool and idle ones a quarter, a tenant with 1/32 of the pool in idle ones runs one further attempt at a time. A limit at half of the pool [failed](idle-join-cursors-block-own-tenant.md).
- **Cost.** A cursor that continues has no guarantee beyond 512 kB, and can fail with a retryable error on a full worker.
- **Test.** `regression/hangs/stalled_cursors_block_all_tenants.py`.
