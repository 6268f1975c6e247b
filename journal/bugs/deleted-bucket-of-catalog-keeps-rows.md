# A table that its catalog still lists keeps the rows of a deleted bucket

Open.

- **Found by.** A model that tested recent fixes independently.
- **Symptom.** After the bucket is deleted, queries still return the cached rows, which stay on disk.
- **Cause.** The refresh of an unchanged snapshot sends no request to S3, so it never sees [the missing bucket](deleted-bucket-keeps-rows-on-disk.md).
- **Rejected fix.** A request to S3 in each refresh would add one for each table and interval, and would make fully cached tables fail during an outage of S3. It is untried.
- **Workaround.** Drop the table from the catalog.
- **Test.** `regression/lost_changes/deleted_bucket_of_catalog_keeps_rows.py`, an expected failure.
