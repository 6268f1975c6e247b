# Twelve queries with a filter of 1,500 terms ended a worker

- **Found by.** A model that tested memory use independently.
- **Symptom.** `OutOfMemoryError` on a worker of 1 GB.
- **Cause.** Each comparison on a dictionary column had, in each instance, arrays of 2,048 rows that nothing reserved: entries, flags, codes and gathered rows.
- **Fix.** Evaluators get these from their `EvaluationContext`, which also counts the evaluators themselves and the sets of `IN` lists. The row limit of a slice falls with the number of vectors, so that their product stays below 524,288.
- **Cost.** An expression with over 256 vectors is evaluated in smaller slices; the time was not measured. A flat charge for each evaluator was rejected, because it would have multiplied the reservations of small filters.
- **Test.** `regression/crashes/generated_filter_exhausts_worker_heap.py`.
