# An upgrade of nodes with both roles failed their sessions

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** Each session of the second half got 57P03.
- **Cause.** The node's worker drained at once, and its sessions had no other of their version.
- **Fix.** That worker drains when the node starts to refuse queries.
- **Cost.** It takes other coordinators' attempts for up to `--session-drain-timeout` longer.
- **Test.** `regression/operation/upgrade_of_both_roles_fails_sessions.py`.
