# The queries of a worker without S3 failed one at a time, 20 s apart

- **Found by.** A model that tested hangs independently.
- **Symptom.** Most of ten light queries were still open after 45 s.
- **Cause.** When a load failed, each scan that had waited for it ran the same load again.
- **Fix.** A load's I/O error reaches all scans that wait for the same segments, and their queries are retried on other workers.
- **Cost.** A scan can fail for a column that only the other load needed; it is retried once.
- **Test.** `regression/hangs/worker_cut_from_s3_hangs_queries.py`.
