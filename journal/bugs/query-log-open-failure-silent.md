# A query log that could not be opened was ignored

**Found by.** A model that tested the system independently.

**Symptom.** A node with `--query-log` served queries and wrote nothing, because the file belonged to root.

**Cause.** Logback keeps the failure in its status list.

**Fix.** The node refuses to start, and names the file.

**Test.** `QueryLogTest.failsIfFileCannotBeOpened`.
