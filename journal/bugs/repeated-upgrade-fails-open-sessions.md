# A repeated upgrade took the workers from a draining coordinator

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** An upgrade was interrupted while the last coordinator drained, and repeated at once. A query of an open session waited 15 s, and failed with 57P03.
- **Cause.** The repeated command began with the half that did not serve, and with that half's workers.
- **Fix.** It first completes the drains of coordinators that the interrupted command has begun.
- **Cost.** The repeated command waits for that drain before its first step.
- **Test.** `regression/operation/repeated_upgrade_fails_open_sessions.py`.
