# The disk fill omitted columns of a wide tenant

- **Found by.** A model that tested release 0.4.0 independently.
- **Symptom.** At `fill_percent=100`, a worker had stored 62 of 130 MB, and the next query read the Parquet file.
- **Cause.** The fill added columns to a segment that a query had brought into memory. Each load pinned all of them, until no further one fitted.
- **Fix.** A refused load writes and evicts its segments before it is planned again. The only worker of a cluster also divides its loads by columns. A fill that gives up logs a warning.
- **Cost.** Such a segment's hot columns are read from the disk tier again.
- **Test.** `regression/operation/disk_fill_omits_columns_of_wide_table.py`.
