# `cluster stop` ended a node of another cluster that had started at the same path

- **Found by.** A model that reviewed the fix for [restored state directories](stop-leaves-nodes-running.md) independently.
- **Symptom.** `status` also showed a dead node as running. The other cluster's directory had moved to another file system, or was in a container and had its log compressed.
- **Cause.** That fix took any process with the same path and a deleted log for the node.
- **Fix.** `cluster start` gives its nodes a random id, which `cluster.json` and therefore a backup has. The path counts only together with it. A backup from before the last `cluster start` describes another cluster.
- **Cost.** A node that does not run costs a read of every process's arguments; not measured.
- **Test.** `regression/operation/stop_kills_other_cluster.py`.
