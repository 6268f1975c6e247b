# A full disk broke the cluster commands

- **Found by.** A model that tested the system independently.
- **Symptom.** An empty `cluster.json` failed all later commands, and a restarted worker ran untracked.
- **Cause.** The same as for [interrupted commands](interrupted-commands-leave-broken-state.md).
- **Fix.** The same. `restart` also rewrites the pid file before it stops the node, so it fails first.
- **Cost.** None.
- **Test.** `regression/operation/full_disk_breaks_cluster_commands.py`.
