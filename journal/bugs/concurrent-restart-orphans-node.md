# Overlapping restarts left an untracked node

- **Found by.** A model that tested the system independently.
- **Symptom.** `status` showed a live worker as stopped, and `stop` left it running.
- **Cause.** Both commands started a process, and the pid file could name the one that exited.
- **Fix.** Commands lock their nodes, each of which is one byte of `cluster.lock`.
- **Cost.** `cluster stop` waits for a `start` or `restart` that is running.
- **Test.** `regression/operation/concurrent_restart_orphans_node.py`.
