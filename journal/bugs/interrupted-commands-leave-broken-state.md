# Interrupted commands left nodes and files that no command could handle

- **Found by.** A model that tested the system independently.
- **Symptom.** After SIGTERM, a node ran without a pid file, an empty `cluster.json` failed every command, and a half-initialized security directory could not be completed. An empty pid file failed `cluster start`.
- **Cause.** A process started before its pid file was written, and files were written in place or one by one.
- **Fix.** A node waits in a shell for a line that the launcher sends after writing the pid file, and exits without it. `cluster.json` is replaced atomically, and empty files count as absent. `security init` keeps a marker until it has written the users, and may replace its own files while that exists.
- **Cost.** One shell start for each node.
- **Test.** `regression/operation/interrupted_commands_leave_broken_state.py` and `SecurityCommandTest.repeatsInterruptedInitialization`.
