# A disconnection behind a long pipeline kept its query

**Found by.** A model that tested the system independently.

**Symptom.** A client sent a long query and 20,000 further statements and closed its socket. The query ran on.

**Cause.** The server stops reading at 16 kB, and the close waits behind the unread bytes.

**Fix.** While it does not read, the server sends an unchanged ParameterStatus every 0.5 s, which a closed socket answers with a reset. HTTP
had [the same bug](http-pipeline-hides-disconnect.md).

**Test.** `regression/hangs/disconnect_with_pipeline_keeps_query.py`.
