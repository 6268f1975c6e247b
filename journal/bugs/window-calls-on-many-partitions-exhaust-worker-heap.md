# Many sliding window calls on many partitions ended the worker

- **Found by.** A model that tested the system independently.
- **Symptom.** 300 sliding calls of `max` on 256 partitions gave an `OutOfMemoryError` on a worker of 256 MB.
- **Cause.** Each `SlidingAggregate` has about 5 kB of fixed objects, which nothing reserved.
- **Fix.** It reserves them before it creates its aggregators.
- **Cost.** 6 kB of reservation for each sliding call and instance. The time was not measured.
- **Test.** `regression/crashes/window_calls_on_many_partitions_exhaust_worker_heap.py`.
