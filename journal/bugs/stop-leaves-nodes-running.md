# `cluster stop` left nodes running after their state directory had changed

- **Found by.** A model that tested the system independently.
- **Symptom.** After a rename of the directory, or a restore of an older backup over it, `stop` exited with 0 and stopped nothing. On a read-only directory it failed before any signal.
- **Cause.** A node was found only by its pid file and that file's original path. The lock between commands, which is newer than ab44bb69, needs write access.
- **Fix.** If the pid file names no node, the node is the process whose output is the directory's `node.log`, or, if a restore has replaced that file, the process that was started with this directory and [this cluster's id](stop-kills-other-cluster.md). A first fix lacked that case, which another independent model found. A read-only directory needs no lock, since no command can start a node in it.
- **Cost.** One pass over `/proc` for each node that does not run; not measured.
- **Test.** `regression/operation/stop_leaves_nodes_running.py`.
