# `cluster stop` leaves running queries out of the query log

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** A query that `cluster stop` ended had no line in `queries.jsonl`.
- **Cause.** The command sent SIGKILL after 5 s, during the node's own drain of 25 s.
- **Status.** Open. The script passed with a change that is not included: after 5 s the command creates a file in each node's state directory that ends its drain, and delays SIGKILL by 5 s.
- **Test.** `regression/operation/cluster_stop_omits_running_queries.py`, an expected failure.
