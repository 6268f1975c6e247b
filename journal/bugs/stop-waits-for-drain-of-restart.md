# `cluster stop` waited for the drain of a restart or a roll

- **Found by.** A model that read the operator's tools independently.
- **Symptom.** Beside a restart whose drain a client prolonged, the command had not ended after 90 s. The manual gives running queries 5 s.
- **Cause.** The other command holds the node's lock for the whole `--drain-timeout`.
- **Fix.** A waiting stop locks one further byte of `cluster.lock`. A command that sees it gives its drain the stop's 5 s. A marker file was rejected, because a killed stop would leave it, and a full disk could refuse it.
- **A failed attempt.** The first probe was an exclusive lock. A model that tested it independently found that [concurrent restarts](concurrent-restarts-abort-drain.md) then took each other for a stop.
- **Cost.** One attempt to lock every 20 ms of a drain. The stop still waits for the other command to start its nodes, and for the whole drain of a 0.4.0 command.
- **Test.** `regression/operation/stop_waits_for_drain_of_restart.py`, which fails without the fix.
