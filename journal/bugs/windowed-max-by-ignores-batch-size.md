# A windowed max_by of a long string ended the worker

- **Found by.** A model that tested the system independently. The finder's script is `windowed_max_by_ignores_batch_size.py`.
- **Symptom.** With `EXCLUDE CURRENT ROW` and a string of 1 MB, a worker of 256 MB had an `OutOfMemoryError`.
- **Cause.** `SlidingAggregate` limited its pending states by their first column, which for `max_by` is a boolean.
- **Fix.** The limit counts all columns, and `ExcludingAggregate` reserves its copies.
- **Cost.** None.
- **Test.** `regression/crashes/long_aggregate_values_exhaust_heap.py`.
