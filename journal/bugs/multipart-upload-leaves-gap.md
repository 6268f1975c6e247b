# Multipart uploads left gaps in a snapshot, or expired their table

- **Found by.** A model that tested the system independently.
- **Symptom.** A snapshot had an upload without the files that were completed before it. Under steady uploads no refresh ended, and all queries failed with 72000.
- **Cause.** S3 lists the start of a multipart upload as its time, so it preceded each cutoff, however late it arrived.
- **Fix.** An entity tag with a part count, or a time before that of earlier files, needs a new cutoff. If such files keep arriving, the result is what one pass has found.
- **Open.** Across pages no reader can order them ([exact-listings.md](../exact-listings.md)).
- **Test.** `DirectoryListingTest.returnsSetsThatStoreHasHadDespiteSteadyBackdatedArrivals`, `S3FaultTest.distrustsModificationTimeOfMultipartUpload`, `regression/wrong_answers/multipart_upload_leaves_gap.py`. `s3_multipart_order_is_lost_across_pages.py` beside it is expected to fail.
