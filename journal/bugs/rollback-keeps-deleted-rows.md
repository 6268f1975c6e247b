# Rows that were deleted after an Iceberg rollback stayed cached

- **Found by.** A model that tested the clients and tables independently.
- **Symptom.** A delete was rolled back, and another one was committed and read once. Its rows stayed in the worker's cache.
- **Cause.** The new snapshot needed rows that the cached group had [erased](masked-rows-stay-on-disk.md), so its scan bypassed the group and recorded no deletes for it. The worker had read the deletes, so it did not delete the group as an unopened one either.
- **Fix.** A manifest records its deletes for each of its groups, whether it reads or bypasses them.
- **Cost.** A round may rewrite a group that is loaded anew soon afterwards.
- **Test.** `IcebergTableTest.erasesRowsThatAreDeletedAfterRollback`.
