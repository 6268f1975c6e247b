# A new column expired a large S3 table

- **Found by.** A model that tested the system independently. The finder's script is `new_column_expires_large_s3_table.py`.
- **Symptom.** With 1,000 large files and 50 ms for a request, queries failed with 72000 until all footers had been read again.
- **Cause.** Any change of the columns discarded all manifests, which were then summarized one after the other.
- **Fix.** While the order of rows stays, manifests keep their statistics: those of an unchanged column move to its new position, and a new column is NULL or unknown. Remote manifests that do need footers read them 32 at a time.
- **Cost.** The planner has no bounds of a widened column in the old manifests. A changed type of partition column, or manifests that would grow to twice their memory limit, still read the footers.
- **Test.** `SchemaChangeTest`.
