# A coordinator with 100 tables on S3 ran out of heap at each start

- **Found by.** A model that tested memory use independently.
- **Symptom.** `OutOfMemoryError` before a port was open, with 256 MB.
- **Cause.** Each table started 96 reads at once, each with a thread, a request and a buffer.
- **Fix.** `CatalogReads` bounds the reads of all refreshes to 240. A plain semaphore was rejected, because [stalled tables](stalled-objects-take-all-s3-connections.md) would hold it.
- **Cost.** One table still gets 96 reads, and many tables share 240. Not measured.
- **Test.** `regression/crashes/many_s3_tables_exhaust_coordinator_heap.py`; `CatalogReadsTest`.
