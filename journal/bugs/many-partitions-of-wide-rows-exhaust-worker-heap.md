# A DISTINCT of 1,200 columns on 1,024 partitions ended a worker

- **Found by.** A model that tested memory use independently.
- **Symptom.** `OutOfMemoryError` on a worker of 256 MB.
- **Cause.** Only arrays were counted. The objects around them took about 650 bytes for each column and partition.
- **Fix.** An instance reserves 256 bytes for each output column of its operators, and a batch counts 80 bytes for each vector. A partition's buffer reserves those before it is created. The attempt then fails with 53200, and is retried with fewer partitions.
- **Cost.** Every instance reserves a few kB more.
- **Test.** `regression/crashes/many_partitions_of_wide_rows_exhaust_worker_heap.py`.
