# A table that filled the catalog's memory kept the coordinator from starting

- **Found by.** The model that bounded start messages, while trying a larger table.
- **Symptom.** With 1,440 upsert commits in one table, a coordinator of 256 MB exited with "the catalog leaves no room for plan_cache_bytes".
- **Cause.** The table was refused only after it had taken all pinned memory, which the plan cache, planning and the queue share.
- **Fix.** The first snapshot leaves room for the plan cache, and the catalog always leaves 1/32 of pinned memory.
- **Cost.** The catalog holds 3% fewer files.
- **Test.** The last case of `regression/crashes/equality_deletes_exhaust_heap.py`.
