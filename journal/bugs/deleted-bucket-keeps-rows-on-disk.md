# The rows of a deleted bucket or namespace stayed on disk

- **Found by.** A model that tested the clients and connectors independently.
- **Symptom.** 75 s after a bucket and a REST namespace had been deleted, all 280,000 cached rows were still in the disk tier.
- **Cause.** `NoSuchBucket` and `NoSuchNamespaceException` counted as an outage, during which a table keeps its parts.
- **Fix.** They count as an unreadable Iceberg commit does: once consecutive refreshes have had such replies for longer than `--refresh-interval` plus `--max-staleness`, the parts leave. A permanent error at the first reply would let one wrong reply of a restarting server empty all caches.
- **Cost.** A bucket that returns after that time is loaded again. Queries keep getting the retryable 72000, with the server's reply as its cause.
- **Test.** `regression/lost_changes/deleted_bucket_keeps_rows_on_disk.py`.
