# Cached partial results retained their finished queries

- **Found by.** A model that tested the recent fixes independently.
- **Symptom.** One client repeated `count(DISTINCT)` by a computed text key. After about 300 filter values, a worker of 128 MB exited with `OutOfMemoryError`. Each cached state retained about 370 kB and reserved 2.4 kB.
- **Cause.** The values of the state's key dictionary kept their growth listener, which referenced the `StateBuilder`, and so its table, the `QueryContext` and the attempt's drivers.
- **Fix.** `StateBuilder.emitState` replaces the listener with an empty one before it creates the dictionary. The values no longer grow then, so this has no cost.
- **Test.** `regression/crashes/cached_states_retain_finished_queries.py`.
