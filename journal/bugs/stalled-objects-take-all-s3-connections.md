# Unanswered reads of ten S3 tables stopped the refresh of another

- **Found by.** A model that tested hangs independently.
- **Symptom.** An arrival took 30 s to become visible, or its table expired.
- **Cause.** The 96 reads of each stalled table took all 256 connections.
- **Fix.** A stream takes a further permit only while it has fewer than remain free beyond 48, which are kept for first reads. A first read gives its permit back after 5 s.
- **Cost.** Over 64 tables that are stalled at once can still take all connections.
- **Test.** `regression/hangs/stalled_objects_take_all_s3_connections.py`; `CatalogReadsTest`.
