# Many operators on many partitions ended the worker

- **Found by.** A model that tested the system independently.
- **Symptom.** A UNION ALL of 500 aggregations on 1,024 partitions gave an `OutOfMemoryError` on a worker of 256 MB.
- **Cause.** An instance reserved for its columns, but not for its operators, and an exchange did not reserve its queues.
- **Fix.** `Driver` reserves 384 bytes for each operator, and `Inbox` 128 bytes for each queue.
- **Cost.** Those reservations, which are estimates. The time was not measured.
- **Test.** `regression/crashes/many_operators_on_many_partitions_exhaust_worker_heap.py`.
