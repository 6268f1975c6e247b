# One query of `system.queries` ended a coordinator

- **Found by.** A model that looked only for crashes, independently.
- **Symptom.** Two coordinators of 256 MB had histories of statements and errors with 8,192 Japanese characters. One `count(*)` ended the coordinator that ran it.
- **Cause.** The [limit on large system tables](system-table-rows-exhaust-coordinator.md) admitted any size for a single query. The reports, the rows and the start message grew with each coordinator.
- **Fix.** The coordinators divide an eighth of their smallest pool among their reports. A larger report shortens its longest texts and marks them, and keeps every row.
- **Rejected.** An error would let one tenant's long statements make the table unreadable.
- **Cost.** In that state, a query sees less than 8,192 characters of a text. The rest of each row, about 512 bytes and its names, is not shortened.
- **Test.** `regression/crashes/long_query_history_exhausts_coordinator_heap.py`, which fails without the fix. It also passed with four coordinators of 128 MB.
