# An export failed for good when one worker lost S3

- **Found by.** A model that tested operations independently, in a history with faults.
- **Symptom.** After rows had left, an unordered export failed with 58030, which is not retryable, although the other worker could read the table. Repetitions could fail in the same way.
- **Cause.** A result that cannot resume passed on the worker's error, and only the failed query knew which worker to avoid.
- **Fix.** The client's repetition takes the place of the one retry after an I/O error. The query fails with 08006, and for 60 s the coordinator runs the same statement of the same tenant without that worker (`InterruptedResults`). If that has an I/O error too, it fails with 58030, so a file that no worker can read does not stay retryable. Avoiding the worker for all queries was rejected, because one denied object would then move other tenants off their caches.
- **Cost.** An object that no worker can read costs such an export one more execution. Each coordinator learns of the worker separately.
- **Test.** `regression/errors/export_on_worker_without_s3_is_not_retryable.py`.
