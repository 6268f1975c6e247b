# An expired S3 token prevented neither a start nor a restart

- **Found by.** A model that tested the clients and connectors independently.
- **Symptom.** `cluster restart` replaced the only worker by one with an expired `AWS_SESSION_TOKEN`. A coordinator became ready with such a token, or with an invalid bucket name in `--schemas`.
- **Cause.** S3 rejects those with status 400, and only 401 and 403 counted as rejections.
- **Fix.** The start and the restart's check refuse the error codes of `ObjectStore.isConfigurationRejected`. Other replies with status 400, such as `RequestTimeout`, remain outages. So does a token that expires on a running node, which keeps its caches.
- **Cost.** A coordinator does not start until its token is renewed.
- **Tests.** `regression/operation/expired_s3_token_counts_as_outage.py`. `regression/lost_changes/deleted_bucket_keeps_rows_on_disk.py` covers the running node.
