# An S3 snapshot lacked a file that was compacted during the first pass

- **Found by.** The model that checked the argument in [exact-listings.md](../exact-listings.md).
- **Symptom.** A snapshot had a later arrival, but neither a file that had lived for seconds nor its compacted copy.
- **Cause.** The first pass chose the cutoff. It reached the file's page after the removal, and the next pass deferred the copy. Two equal passes could also miss a file that lived between them.
- **Fix.** The cutoff is chosen from the third pass on, and a pause counts after two passes without a change. Once an update has taken 5 s, only the first pass is excluded.
- **Cost.** One more listing after each change, and two under steady arrivals. Not timed.
- **Test.** `DirectoryListingTest.keepsRowsOfFileThatIsCompactedBeforeAnyPassReachesIt`, `regression/wrong_answers/s3_unlisted_file_is_compacted.py`.
