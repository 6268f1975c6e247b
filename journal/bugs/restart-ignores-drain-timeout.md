# `cluster restart` killed a node after 30 s

- **Found by.** A model that tested the system independently.
- **Symptom.** A client lost its connection although `--drain-timeout` was 2 minutes.
- **Cause.** The launcher had a constant of its own.
- **Fix.** It waits for the node's option plus 5 s.
- **Cost.** None.
- **Test.** `regression/operation/restart_ignores_drain_timeout.py`.
