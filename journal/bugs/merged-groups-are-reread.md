# A small node reread unsorted files without end

- **Found by.** A model that measured the cache. The model that fixed the stalls found the cause.
- **Symptom.** `billing` with 50 million rows, on 4 cores and 2 GB, read 17 GB of 2.3 GB of files in 150 s, and ended at about 10 queries a second. Reads slowed until the first merges, and then rose again while the disk tier shrank.
- **Cause.** Merges formed groups of up to 16 million rows. They left out the buckets that did not fit in memory, and deleted the inputs' records. Each load of such a bucket decoded the whole group, and a tenant that no load could hold was streamed by every query.
- **Fix.** A merge takes only as many of the worker's rows as one load can build. The same run then read 5.1 and 5.5 GB, nearly all in the first 80 s, and ended at 35 to 55 queries a second.
- **Cost.** A small worker keeps more groups, so its scans visit more segments. Not measured. A tenant that is too large in one sorted file is still streamed.
- **Test.** `LargeLoadTest.keepsServingATenantFromTheCacheWhoseMergedRowsNoLoadCouldBuild`.
