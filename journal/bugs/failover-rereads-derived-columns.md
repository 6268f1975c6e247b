# After a failover, derived columns are read from the files again (open)

- **Found by.** A model that tested release 0.4.0 independently.
- **Symptom.** After one of two failure domains was killed, a dashboard on a struct field and a JSON path read 14 MB of a table of 39 MB.
- **Cause.** A derived column never becomes hot, so no second owner loads it. It is computed only from the files, not from its stored base column.
- **Options, neither built.** Hints could name derived columns. Any tenant's ad hoc path would then make all workers parse all documents of the table, so that needs a bound and an expiry. Or a load could derive the column from the stored base column, which must first be shown to give the same values as the file's leaves.
- **Test.** `regression/operation/failover_rereads_derived_columns.py`, an expected failure.
