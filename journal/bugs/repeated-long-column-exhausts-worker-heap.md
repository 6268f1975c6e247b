# A repeated column with a long value ended the worker

- **Found by.** A model that tested the system independently.
- **Symptom.** A select list with 1,200 copies of a column that has one value of 1 MB gave an `OutOfMemoryError` on a worker of 1 GB.
- **Cause.** The output columns share one vector. `WideBatchSplitter` copied the row once for each column before `Driver` reserved the copies.
- **Fix.** `Driver` measures the next part in the undivided batch, and reserves it before it copies it or waits for a long step.
- **Cost.** The rows of a divided batch are measured once more. The time was not measured.
- **Test.** `regression/crashes/repeated_long_column_exhausts_worker_heap.py`.
