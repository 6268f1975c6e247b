# A denied file with a type conflict failed its whole table

- **Found by.** It was a known issue, the cost of [undoing an earlier fix](brief-denial-leaves-wrong-column-type.md).
- **Cause.** A refresh reads the rows of a file whose column has another type, or whose writer is no longer trusted. A denial of that read failed the refresh, until the table expired.
- **Fix.** The file counts as unreadable, so it neither decides a type nor fails other partitions. No result is kept, and later refreshes try it again.
- **Cost.** Its own queries fail even if workers have its rows, and with a type conflict each refresh builds the table's state anew during the denial.
- **Test.** `regression/errors/denied_file_with_type_conflict_fails_table.py`.
