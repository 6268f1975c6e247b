# Many collections on many partitions ended the worker

- **Found by.** A model that tested the system independently.
- **Symptom.** 300 ordered calls of `string_agg` on 1,024 partitions gave an `OutOfMemoryError` on a worker of 256 MB.
- **Cause.** The fixed objects of each `HolisticAccumulator` exceeded its reservation by about 2 kB.
- **Fix.** The accumulator reserves them in its arena.
- **Cost.** 2.5 kB of reservation for each call and instance. The time was not measured.
- **Test.** `regression/crashes/collections_on_many_partitions_exhaust_worker_heap.py`.
