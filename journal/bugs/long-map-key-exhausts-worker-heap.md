# A long key of a map ended a worker

- **Found by.** A model that looked only for crashes, independently.
- **Symptom.** One binary key of 20 MB ended a worker of 256 MB.
- **Cause.** `JsonValueWriter` reserved the copies of a long value, but not those of a key.
- **Fix.** Both use the same reservation, and that query fails with 53200.
- **Cost.** A long key reserves four times its size.
- **Test.** `regression/crashes/long_map_key_exhausts_worker_heap.py`, which fails without the fix.
