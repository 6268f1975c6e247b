# Decoding a string column of a large row group ended workers

- **Found by.** A model that measured the limits of release 0.5.0.
- **Symptom.** With full caches and row groups of 121 MB, one tenant's new JSON path ended up to three of four workers of 1 GB with `OutOfMemoryError`.
- **Cause.** A decoder collects a chunk's column in one array, which starts at up to 64 MB and grows by quarters. It reserved one and a half times the growth. But the first array stays allocated for reuse, so a copy from 100 to 125 MB held 289 MB for a reservation of 155. The heap guard saw only threads that run a query. A JSON path also started with the size of the whole documents.
- **Fix.** A grown array is reserved in full, and a path's array starts empty. On every thread, a byte array of over a 32nd of the heap first makes room, or is refused with 53200, after which the scan streams the rows.
- **Failed attempts to reproduce.** Two runs of the original workload on four cores did not crash; their disk fills had not ended. Neither did workers of 512 MB, whose limit for a decode, a quarter of the pool, refuses the first growth.
- **Cost.** One measurement of the heap for each such array. Not timed.
- **Limit.** The cache that the segment store replaces still holds a chunk's column whole if that fits in a quarter of the pool.
- **Test.** `regression/crashes/large_row_groups_exhaust_heap.py`, which ends a worker of release 0.5.0, and `HeapGuardTest`.
