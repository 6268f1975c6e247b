# A table that its catalog still listed kept the rows of a deleted bucket

- **Found by.** A model that tested recent fixes independently.
- **Symptom.** After the bucket was deleted, queries still returned the cached rows, which stayed on disk.
- **Cause.** The refresh of an unchanged snapshot sent no request to S3, so it never saw [the missing bucket](deleted-bucket-keeps-rows-on-disk.md).
- **Fix.** `ManifestListProbe` asks for the size of the current manifest list on S3 every 30 s. Only the answer that it does not exist fails the refresh, as an unreadable commit.
- **Rejected.** A request within the refresh would make fully cached tables expire while S3 does not answer, so the probe runs in the background.
- **Cost.** One HEAD request for each table of a catalog, coordinator and 30 s.
- **Test.** `regression/lost_changes/deleted_bucket_of_catalog_keeps_rows.py`.
