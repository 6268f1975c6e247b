# `cluster stop` through another path stopped nothing

- **Found by.** A model that tested the system independently.
- **Symptom.** It exited with 0 and deleted `cluster.json`, while the nodes kept serving.
- **Cause.** A node's process was recognized by the text of its state directory's path.
- **Fix.** The path in the process's command line must name the same file. That also finds the nodes of an earlier release.
- **Cost.** None.
- **Test.** `regression/operation/stop_through_symlink_orphans_nodes.py`.
