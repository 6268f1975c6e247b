# An array of percentiles ended the worker

- **Found by.** A model that tested the system independently. The finder's script is `percentile_array_exhausts_heap.py`.
- **Symptom.** 99 fractions of `percentile_disc` over strings of 1 MB gave an `OutOfMemoryError`.
- **Cause.** The three copies of each selected value were not reserved.
- **Fix.** The vectors of `percentile_disc` and `mode` belong to the arena, and the fractions are reserved.
- **Cost.** None.
- **Test.** `regression/crashes/long_aggregate_values_exhaust_heap.py`.
