# A restarted worker idled while its standby had a backlog

- **Found by.** A model that measured rolling restarts; see [failover.md](../failover.md).
- **Symptom.** Two restarted workers were 55% and 71% idle while the others were saturated, and a backlog of 117 s built up.
- **Cause.** For 3 minutes a new worker got a query only while it had a free thread, however long the second owner's queue was.
- **Fix.** The rule, and the hedge after 250 ms, apply only while the second owner has at most 8 attempts for each thread, plus four times the new worker's. The run at 70% of peak was not repeated.
- **Cost.** Under overload, more queries run on code that is not compiled yet.
- **Test.** `QueryPlacerTest.queuesNoLightQueryOnAWorkerThatHasJustStartedUnlessItsStandbyHasABacklog`.
