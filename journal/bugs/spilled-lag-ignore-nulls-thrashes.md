# lag IGNORE NULLS read a spilled block for each NULL

- **Found by.** A model that tested the system independently.
- **Symptom.** Over 2 million spilled rows it timed out, while the equivalent `last_value` took seconds.
- **Cause.** The call becomes a lookup by number in a window that sorts NULLs last. Those rows were in no order, so their lookups were random.
- **Fix.** They are sorted by the running count of values, which their lookups follow.
- **Open.** An offset that differs widely from row to row still reads a spilled block for each row.
- **Test.** `regression/hangs/spilled_lag_ignore_nulls_thrashes.py`.
