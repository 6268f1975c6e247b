# `cluster restart` stopped a node that it could not start

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** After the working directory of `cluster start` was deleted, the coordinator stayed down, and the message blamed Java.
- **Cause.** The directory was first used after the node had been stopped.
- **Fix.** The command refuses first, and names the directory. Starting elsewhere was rejected, because relative paths in the options would change their meaning.
- **Cost.** None.
- **Test.** `regression/operation/restart_after_removed_working_directory.py`.
