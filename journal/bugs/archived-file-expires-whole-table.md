# Archived objects expired their whole table

- **Found by.** A model that tested the system independently.
- **Symptom.** After old objects were archived, a removed file or a new column made every later refresh fail.
- **Cause.** Refreshes read known footers again, and any error failed the refresh.
- **Fix.** A new column [needs no footer](new-column-expires-large-s3-table.md). A manifest with a denied footer is described by its partition values alone. The searches for defects and for columns of NULLs also pass over a denied file.
- **Rejected.** Marking the file as unreadable would fail queries that workers can answer from their caches.
- **Cost.** That manifest is no longer excluded by the bounds of tenants or times.
- **Test.** `regression/errors/archived_file_expires_whole_table.py`.
