# After an older backup was unpacked, `cluster stop` left all nodes running

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** It exited with 0 and deleted cluster.json.
- **Cause.** The restored files had another start's cluster id, process ids and inodes.
- **Fix.** The command fails, and keeps cluster.json, while a process with the node's directory answers at its port. It does not end that process, which [may be another cluster's](stop-kills-other-cluster.md).
- **Cost.** The operator ends the processes.
- **Test.** `regression/operation/backup_of_earlier_start_orphans_nodes.py`.
