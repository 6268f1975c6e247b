# A cancellation was not relayed to an unknown coordinator

**Found by.** A model that tested the system independently.

**Symptom.** After a restart behind a cut link, `DELETE` gave 404 and `pg_cancel_backend` false, and the query ran on.

**Cause.** Workers relayed a signal only if a known coordinator was late or lost.

**Fix.** They relay every signal that finds no target. A signal for an ended query now costs up to three more calls, and one from each of
those workers to every coordinator.

**Test.** `MonitoringTest.relaysCancellationToCoordinatorThatWasNeverReached`.
