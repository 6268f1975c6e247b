# The query log outgrew its file size

**Found by.** A model that tested the system independently.

**Symptom.** One client grew a file of 128 MB to 501 MB.

**Cause.** Logback checked the size once a minute.

**Fix.** It checks at every line, on the log's own thread.

**Test.** `QueryLogTest.rotatesAsSoonAsFileIsFull`.
