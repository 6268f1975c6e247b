# Running joins counted as idle

- **Found by.** A model that tested the admission fixes independently.
- **Symptom.** Beside two or three running joins that held half of the pool, their tenant's light queries timed out in 3 of 4 runs. No release had this.
- **Cause.** The first [limit on idle memory](stalled-cursors-block-all-tenants.md) took any wait for credit as a stopped client, also the wait for a busy stage on another worker.
- **Fix.** Only a wait for the client counts.
- **Cost.** A join whose client has stopped counts as idle only on the worker that sends its result.
- **Test.** The first four steps of `regression/hangs/heavy_joins_block_light_queries.py`.
