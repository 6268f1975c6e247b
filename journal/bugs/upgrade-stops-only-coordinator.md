# `cluster upgrade` stopped a cluster's only coordinator or worker

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** With one node of either role, the command restarted it and exited with 0, although no half served meanwhile.
- **Cause.** The halves were computed without a check that each has both roles.
- **Fix.** Such a cluster is refused before any node stops. An upgrade that has begun can still be repeated.
- **Cost.** It is upgraded with `cluster stop` and `cluster start`, which is the same outage.
- **Test.** `regression/operation/upgrade_stops_only_coordinator.py`, which fails without the fix.
