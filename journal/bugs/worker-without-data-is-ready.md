# One worker without its data volume failed all cluster-wide queries

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** With two healthy workers and one whose `--data` was empty, 20 of 20 queries of a whole table failed with 58P01, although no file had changed.
- **Cause.** The coordinator took every 58P01 for a changed file, and placed all 13 attempts of such a query on the same workers.
- **Fix.** `MissingFileTracker` compares the query's file versions before and after the refresh. If all are still there, further attempts exclude the reporting worker. If one has gone, all exclusions end, since an earlier refresh may have missed the change. So a query whose files are replaced keeps its workers.
- **Cost.** After a 58P01, a sort of one id for each file part of the query. Exclusions belong to one query, so while such a worker runs, each query that is placed on it takes a refresh and a further attempt. Of the test's 80 queries, 28 took one attempt, 51 two, and one three.
- **Rejected, without building them.** Excluding every worker that reports 58P01 takes workers from queries whose files do change. Excluding a worker for all queries needs a rule for its return.
- **Readiness.** Each node checks every second whether its `--data` has a table directory, and probes carry the coordinator's result. A worker that lacks what its coordinator has is not ready, so a cluster with an empty `--data` still starts.
- **Open.** A copy that lacks only some files passes that check. There a `REPEATABLE READ` query gets no retry, and no result resumes after 58P01. `worker_with_partial_data_fails_repeatable_read.py` is an expected failure.
- **Test.** `regression/operation/worker_without_data_is_ready.py`, of whose 80 queries 40 failed before, and `MissingFileTrackerTest`. `worker_without_data_fails_repeatable_read.py` failed in five of six runs without the check.
