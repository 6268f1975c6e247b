# Idle cursors make other tenants' queries decode their dictionaries

- **Found by.** A model that tested the recent fixes independently.
- **Symptom.** Beside 16 idle cursors of other tenants on a worker of 256 MB, light `count(DISTINCT user_id)` and `GROUP BY user_id` took 46 to 68 ms instead of 6 ms, with half of the pool free.
- **Cause.** `SharedReservations`, from [the fix of a heap exhaustion](sorted-cursors-retain-dictionaries.md), gives its sixteenth of the pool to the first attempts until they end. It has no share for tenants or light queries, and also counts dictionaries that the cache has reserved. All other dictionary columns are then decoded.
- **Open.** No fix was tried. Without that reservation, idle cursors end the node. A higher limit only needs more cursors, and leaves more of the pool unable to spill. A fix would count a dictionary only after the cache has evicted it, which needs a way to reclaim it from idle attempts.
- **Test.** `regression/hangs/idle_cursors_force_dictionary_decoding.py`, an expected failure. It has `has_race`, because it compares latencies.
