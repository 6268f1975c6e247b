# A roll with default options failed queries

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** Each session of a stopping coordinator got 57P03.
- **Cause.** `--session-drain-timeout` was 0 s.
- **Fix.** `cluster roll` and `cluster upgrade` put the file `rolling` into a node's state directory, which makes the default 40 s. That default for every stop was rejected, because a session without a pool only delays it.
- **Cost.** Such a step waits up to 40 s for busy sessions. A node of 0.4.0 ignores the file.
- **Test.** `regression/operation/default_roll_fails_queries.py`.
