# With 500 S3 tables, an arrival took 15 s to become visible

- **Found by.** A model that tested the fixes of blocked reads independently.
- **Symptom.** Listings of 0.6 s queued although connections were free. No release had this.
- **Cause.** The first [bound on reads](many-s3-tables-exhaust-coordinator-heap.md) gave first reads only 32 permits of their own.
- **Fix.** They may take all 240.
- **Cost.** None.
- **Test.** `regression/hangs/many_s3_tables_delay_arrivals.py`.
