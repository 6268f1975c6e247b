# The stages of ended queries ended a coordinator

- **Found by.** A model that looked only for crashes, independently.
- **Symptom.** About 700 runs of a statement with 1,000 stages ended a coordinator of 256 MB.
- **Cause.** Each retained query kept 330 kB of profiles outside the pool, and only a count bounded the history.
- **Fix.** Queries whose stages exceed 16 kB share a 64th of the pool, and the oldest drop their stages.
- **Cost.** The console shows no stages for older queries with dozens of them. Their other fields remain.
- **Test.** `MonitoringTest.keepsStagesOfOnlyTheLatestLargeQueries`, which fails without the fix.
