# One long list beside a file of doubles failed its table

- **Found by.** A model that tested the recent fixes independently.
- **Symptom.** With a list of 3 million bigints without statistics beside a list of doubles, every query of the table failed with 53200 on nodes of 256 MB, also those of other columns.
- **Cause.** [An earlier fix](one-double-file-breaks-exact-column.md) made `NullColumnProbe.findExactLeaves` assemble lists on the coordinator, and a lack of memory fails the refresh.
- **Fix.** A lack of memory ends only the read of that list or map in that file.
- **Cost.** Its unread elements do not keep the type exact, also if the pool was full only briefly. A scan fails with 22003 if a double cannot hold one of them.
- **Test.** `regression/errors/long_list_probe_fails_table.py`.
