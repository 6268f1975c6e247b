# A full disk corrupted the query log

**Found by.** A model that tested the operator's tools independently.

**Symptom.** After a briefly full disk, the next record was appended to a partial line. Nothing reported the lost lines.

**Cause.** Logback reopens the file after a failed write, and reports only to its own status list.

**Fix.** `LineFileStream` removes a partial line, tries each later one, and logs the start and the end of the loss.

**Test.** `QueryLogTest.startsNewLineAfterPartialOne`. The full disk needs a mount, and was checked on real processes.
