# Idle cursors make other tenants' queries decode their dictionaries

- **Found by.** A model that tested the recent fixes independently.
- **Symptom.** Beside 16 idle cursors of other tenants on a worker of 256 MB, light `count(DISTINCT user_id)` and `GROUP BY user_id` took 46 to 68 ms instead of 6 ms, with half of the pool free.
- **Cause.** `SharedReservations`, from [the fix of a heap exhaustion](sorted-cursors-retain-dictionaries.md), gives its sixteenth of the pool to the first attempts until they end. It has no share for tenants or light queries, and also counts dictionaries that the cache has reserved. All other dictionary columns are then decoded.
- **Fix.** An operator pins the cached dictionary instead of reserving it again. See [the arbitrator](../memory-arbitrator.md).
- **Test.** `regression/hangs/idle_cursors_force_dictionary_decoding.py`.
