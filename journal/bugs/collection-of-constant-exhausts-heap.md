# A collection of a long constant ended the worker

- **Found by.** A model that tested the system independently. The finder's script is `collection_of_constant_exhausts_heap.py`.
- **Symptom.** `string_agg(id::text, repeat('-', 1000000))` over 400 rows gave an `OutOfMemoryError`. `approx_count_distinct` of a 10 MB constant ran for 16 s after its cancellation.
- **Cause.** The limit on an operator's input does not count constants, and `RowElements` reserved its copies after it had made them. Results and states were built in batches by the mean size of a row.
- **Fix.** `Aggregator` adds rows in slices by the size of its constants. The copies of rows and constants in collections and window functions are in vectors that reserve before they grow, and batches follow the actual sizes.
- **Cost.** A collection reads the length of each element once more. The time was not measured.
- **Test.** `regression/crashes/long_aggregate_values_exhaust_heap.py`.
