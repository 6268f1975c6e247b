# `cluster stop` leaves running queries out of the query log

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** A query that `cluster stop` ended had no line in `queries.jsonl`.
- **Cause.** The command sent SIGKILL after 5 s, during the node's own drain of 25 s.
- **Fix.** After 5 s the command creates `abort-drain` in each node's state directory. The node then closes as after its drain timeout, which logs its queries. It polls for the file on a separate thread, because the disk may be stalled, and deletes a stale one when it starts. A second SIGTERM was rejected: Java has no supported handler for it, and a duplicate signal would shorten any drain.
- **Cost.** SIGKILL follows 10 s after the drain, instead of at once for `stop` and after 5 s for `restart`. A node whose state directory is read-only for the command, or was renamed, does not get the file. If its queries outlast those 15 s, it is still killed without logging them.
- **Test.** `regression/operation/cluster_stop_omits_running_queries.py`.
