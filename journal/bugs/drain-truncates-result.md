# A drain truncated results

**Found by.** A model that tested the system independently.

**Symptom.** After SIGTERM a coordinator exited early, and clients lost their connections shortly before their last rows.

**Cause.** It waited for queries, which end when their last chunks are buffered.

**Fix.** It also waits until every result has been taken and no socket has a pending write. An idle cursor can therefore use the whole
`--drain-timeout`.

**Test.** `WireProtocolTest.staysBusyUntilClientHasTakenEndedResult`.
