# Concurrent filters of 3,000 terms ended a worker in their first batch

- **Found by.** A model that tested memory use independently.
- **Symptom.** `OutOfMemoryError` on a worker of 512 MB.
- **Cause.** Fixed-width vectors were reserved after their first batch, and one instance had 100 MB of them.
- **Fix.** A step reserves a word for each row of each vector before it starts. The [smaller slices](generated-filter-exhausts-worker-heap.md) bound what wider values add before the step ends.
- **Cost.** A vector that a batch does not use is reserved too, with 16 kB.
- **Test.** `regression/crashes/first_batch_buffers_exhaust_worker_heap.py`.
