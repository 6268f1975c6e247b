# The retry after an I/O error ran on the same worker

- **Found by.** A model that tested the system independently, while reading the code.
- **Symptom.** One worker's bad disk failed a query with 58030 or XX001 although other workers were healthy.
- **Cause.** The retry was placed like the first attempt.
- **Fix.** It leaves out the worker that reported the error, unless that is the only one.
- **Cost.** The retry after a damaged Parquet file may load the query's other files on a second worker before it fails.
- **Test.** `RetryLimitsTest.retriesWithoutTheWorkerWhoseDiskHasFailed`.
