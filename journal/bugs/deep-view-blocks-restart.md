# A deeply nested view blocked restarts

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** `cluster restart` reported a false error, or waited for 5 minutes.
- **Cause.** The check of the configuration ran with the default stack, and nobody read its output until it had exited.
- **Fix.** It has the nodes' stack size, and its output is read while it runs.
- **Cost.** None.
- **Test.** `regression/operation/deep_view_blocks_restart.py`.
