# A bound user saw placement and other tenants' row counts

**Found by.** A model that tested the system independently.

**Symptom.** `/v1/query/ID` and `/v1/status` gave a tenant-bound user worker ids and the estimate that `EXPLAIN` withholds.

**Cause.** Query snapshots were reported without regard to the requester. Their count of scanned rows also includes other tenants' rows in
shared segments.

**Fix.** Each coordinator removes the workers, the estimate and the scanned rows from its reports for a bound user, which covers the API,
the console and the system tables. `EXPLAIN ANALYZE` omits the counts too. Timing and the choice of plan still depend on shared files.

**Test.** `MonitoringTest.hidesPlacementAndScannedRowsFromBoundUser`.
