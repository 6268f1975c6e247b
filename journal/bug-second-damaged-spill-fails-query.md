# Damaged spill files on two workers fail a query

- **Found by.** A model that ran the [soak](memory-under-load.md#soak).
- **Symptom.** An export failed with XX001 when spill files were damaged on one worker, and 12 s later on another.
- **Cause.** `RetryPolicy` allows a query one retry for damage, whichever worker reports it.
- **State.** Open.
- **Test.** `regression/errors/second_damaged_spill_fails_query.py`, an expected failure.
