# One worker without its data volume failed all cluster-wide queries

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** With two healthy workers and one whose `--data` was empty, 20 of 20 queries of a whole table failed with 58P01, although no file had changed.
- **Cause.** The coordinator took every 58P01 for a changed file, and placed all 13 attempts of such a query on the same workers.
- **Fix.** `MissingFileTracker` compares the query's file versions before and after the refresh. If all are still there, further attempts exclude the reporting worker. If one has gone, all exclusions end, since an earlier refresh may have missed the change. So a query whose files are replaced keeps its workers.
- **Cost.** After a 58P01, a sort of one id for each file part of the query. Exclusions belong to one query, so while such a worker runs, each query that is placed on it takes a refresh and a further attempt. Of the test's 80 queries, 28 took one attempt, 51 two, and one three.
- **Rejected, without building them.** Excluding every worker that reports 58P01 takes workers from queries whose files do change. Readiness that depends on the data would hold back a cluster with an empty `--data`, and excluding a worker for all queries needs a rule for its return.
- **Open.** The worker still reports that it is ready, and no message names it. A `REPEATABLE READ` query gets no retry, and fails with 40001. Nor does a result resume after 58P01 once rows have left. Both need a refresh followed by a retry on the old snapshot, which was not tried. A refresh that finds one of the query's files removed excludes no worker, so constant replacements can still use up the attempts.
- **Test.** `regression/operation/worker_without_data_is_ready.py`, of whose 80 queries 40 failed before, and `MissingFileTrackerTest`. `worker_without_data_fails_repeatable_read.py` is an expected failure, which showed the bug in five of six runs.
