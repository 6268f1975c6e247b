# A tenant's queue time omitted the queries that still waited

- **Found by.** A model that tested the console independently, in Chromium.
- **Symptom.** With all workers dead, the console, `system.tenants` and the metrics showed a queue time of 0 until the queries failed after 15 s.
- **Cause.** A query's waits were added when it ended.
- **Fix.** Each tenant counts its waiting queries, and their time accrues as it passes. A first attempt only renamed the column.
- **Test.** `MonitoringTest.countsQueueTimeOfWaitingQueries`, and `console-faults.js` in Chromium.
