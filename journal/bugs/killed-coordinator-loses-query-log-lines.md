# A killed coordinator can lose the query log's last lines (open)

**Found by.** The manual states it.

**Symptom.** SIGKILL loses the lines of running queries, and those that wait for a worker's usage or for the disk. In three kills under 8
clients, with a healthy worker and disk, none of 4,313 answered queries lacked its line.

**Cause.** A line is written after the query's last worker has reported, and on a thread of its own.

**Fix.** None. A build that wrote each line at once, on the connection's thread, was tried. 45 lines of the usage test then undercounted
their queries, and a log write that blocked never returned to its caller, which would stop all clients of that network thread. A line at
each query's start would have the same choice between blocking and loss.

**Test.** `regression/operation/killed_coordinator_omits_running_query.py` is expected to fail.
`regression/operation/query_log_undercounts_usage.py` failed with that build, and `QueryLogTest` did not end.
