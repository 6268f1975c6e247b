# Parameters and settings outlived their reservation

**Found by.** The model that fixed the reservations of results, while reading the code.

**Symptom.** Not seen on real nodes. A simulated worker held a parameter of 30 MB without reserving it, and so did the link to a paused
worker.

**Cause.** Each start message has its own copy of the parameters, and a worker decodes another. The query history also kept each query's
settings, and a statement stayed in the planning queue after its client had left.

**Fix.** The link's copy is charged to the query's tenant, the worker's to the attempt, and a queued description to its session's tenant.
The history keeps no settings.

**Test.** `ResultMemoryTest.reservesParametersInTheLinkAndOnTheWorker` and `retainsNoSettingsInTheQueryHistory`, and `ClientMemoryTest.reservesStatementUntilItsPlanningHasEnded`.
