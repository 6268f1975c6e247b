# A burst of catalog queries ended a worker

- **Found by.** A model that looked only for crashes, independently.
- **Symptom.** 30 clients read `information_schema.columns` of 45 tables with 500 columns. A worker of 128 MB exited with an `OutOfMemoryError` in `ResultDefinition.decodeVirtualRows`.
- **Cause.** Each attempt reserved its start message, but not the wider vectors that it decoded from it.
- **Fix.** The attempt reserves each batch before it decodes the next. The [coordinator's limit](system-table-rows-exhaust-coordinator.md) also admits fewer such queries at once.
- **Cost.** Such a query holds more of the pool, and can be retried or fail with 53200.
- **Test.** `regression/crashes/catalog_rows_burst_exhausts_worker_heap.py`. It showed the crash to its finder, but passed twice on busy cores without either fix, so it is not a reliable test of them.
