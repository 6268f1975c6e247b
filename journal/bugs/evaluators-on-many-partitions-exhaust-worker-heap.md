# A generated filter on many partitions ended the worker

- **Found by.** A model that tested the system independently.
- **Symptom.** 1,500 terms above an aggregation on 1,024 partitions gave an `OutOfMemoryError` on a worker of 256 MB.
- **Cause.** An evaluator counted 192 bytes, less than its invocation and vectors take. Row cursors and short parsed templates counted nothing.
- **Fix.** An evaluator and a row cursor each reserve 384 bytes. A template or pattern reserves 64 bytes for each of its first 4,096 bytes.
- **That was incomplete.** The script then ended a worker once on busy cores. A histogram showed 104 waiting filters with 1.2 million evaluators, which were reserved only at their first batch. Each of ten runs had needed the heap guard. Evaluators are now reserved as they are created, and the script fails if the guard fails an attempt.
- **Cost.** Those reservations, which are estimates. The time was not measured.
- **Test.** `regression/crashes/evaluators_on_many_partitions_exhaust_worker_heap.py`.
