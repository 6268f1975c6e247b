# A coordinator started with a schema in a missing bucket

- **Found by.** A model that tested recent fixes independently.
- **Symptom.** With a location of `--schemas` in a bucket that does not exist, the coordinator became ready, and that schema's queries failed with the retryable 72000.
- **Cause.** [The start without an unreachable schema](unreachable-schema-prevents-start.md) took S3's `NoSuchBucket` for an outage.
- **Fix.** That reply fails the start, like a missing directory or namespace.
- **Cost.** A bucket must exist before a coordinator starts, as in earlier releases.
- **Test.** `regression/operation/missing_bucket_does_not_prevent_start.py`.
