# A draining worker was ready

**Found by.** A model that tested the system independently.

**Symptom.** `/ready` stayed 200 after SIGTERM, so a rolling restart could get its answer from the old process.

**Cause.** Only a coordinator's readiness checked for the drain.

**Fix.** A worker's does too.

**A refused connection.** The script that showed the bug once could not connect to the draining worker. It sends SIGTERM 2 s after its query. On a core
with five busy programs, the query was still queued then, so the worker had nothing to drain and rightly exited at once, which gave the same error.

**Test.** `RetryLimitsTest.reportsDrainingWorkerAsNotReady`.
