# A coordinator started without a table whose first listing took over 15 s

- **Found by.** A model that tested the fixes of blocked reads independently.
- **Symptom.** It was ready, and failed the queries of that table. No release had this.
- **Cause.** The [wait at the start](blocked-file-prevents-start.md) did not count the further pages of an S3 listing as progress.
- **Fix.** Each page counts.
- **Cost.** None.
- **Test.** `regression/operation/slow_first_listing_fails_table_after_start.py`.
