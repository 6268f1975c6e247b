# A restart refused a worker whose key may only read

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** `cluster restart` refused a healthy worker whose S3 key had only `s3:GetObject`.
- **Cause.** The [check of its key](restart-accepts-wrong-s3-key.md) is a listing, which workers never need.
- **Fix.** `AccessDenied`, which S3 answers to a valid key, stops no worker's restart. An unknown key or a wrong secret still does.
- **Cost.** A worker's valid key without any permission is not detected.
- **Test.** `regression/operation/restart_refuses_worker_without_list_permission.py`.
