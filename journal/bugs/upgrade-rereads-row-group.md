# An upgrade read a cached row group again

- **Found by.** `regression/operation/maintenance_fails_no_query.py`, in one run of CI.
- **Symptom.** After the upgrade the workers had read 0.051 of the file, which is one row group and the footers. The limit is 0.05, and the usual share 0.002. No query failed.
- **Cause.** Unknown. While only the first half serves, each unit has one owner in it. A query that avoids that owner, because it has not joined or a probe is overdue, reads the file by design. The run's logs were not kept.
- **Attempts.** 16 further runs passed, and 12 upgrades of two clusters that shared two cores read at most 0.002. A coordinator does open its ports up to 0.3 s before all workers have joined. But six restarts of one, under a client that reconnected at once, made four workers read nothing.
- **Status.** Open. The test and its limit are unchanged.
