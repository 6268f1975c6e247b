# `cluster restart` stops a node that an invalid file keeps from starting

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** Running nodes ignored an invalid `--tenant-limits` file. A restart then stopped the only coordinator, and its new process exited.
- **Cause.** Nothing validated options and files before the stop. Views and security files had the same gap.
- **Fix.** `restart` first runs `node --print-jvm-options` with the node's class path and working directory, and a system property that also loads views and security files. Validation in the launcher was rejected: its release and working directory can differ from the node's.
- **Cost.** One more JVM start for each restart of a running node.
- **Limits.** An earlier release validates only its options and limits file. The files that `--java-options` names, and the permissions of the log files, are not checked.
- **Test.** `regression/operation/restart_with_ignored_file_stops_node.py`.
