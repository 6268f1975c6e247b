# The progress watchdog failed a query that was reading delete files

- **Found by.** A model that tested [the watchdog](waits-add-up-across-attempts.md) independently. No release had this.
- **Symptom.** After one of two workers was killed, queries of a table with 160 delete files on slow S3 failed with 08006 after 28 s, although the other worker completed ten reads a second.
- **Cause.** Delete files are read on virtual threads, which did not inherit the query's progress. A scan that waited for another's read did not share it either.
- **Fix.** Those threads, and the ones that read footers, record the progress of their caller. Every scan that waits for the read shares it.
- **Cost.** None known; not measured.
- **Test.** `IcebergTableTest.countsEachReadOfDeleteFileAsProgressOfAllWaiters`.
