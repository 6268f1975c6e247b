# A sliding max of a long string ended the workers

- **Found by.** A model that tested the system independently. The finder's script is `sliding_window_states_exhaust_heap.py`.
- **Symptom.** `max(message) OVER (ROWS 4000 PRECEDING)` with one string of 1 MB ended both workers of 1 GB.
- **Cause.** The state of each row of a block has a copy of the string. `StateArena` reserved only the added bytes of a growth, during which the old array is alive too.
- **Fix.** A growth reserves both arrays.
- **Cost.** The statement is error 53200, because equal states are still stored once for each row.
- **Test.** `regression/crashes/long_aggregate_values_exhaust_heap.py`.
