# An upgrade stopped the last running coordinator

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** The second half's coordinator crashed while the first half's workers restarted. The command drained the other coordinator, no login succeeded for 21 s, and it exited with 0.
- **Cause.** The second half was checked only before the first step. A repeated command also began with the first half if neither served by itself.
- **Fix.** If no coordinator of the second half is ready, those are upgraded first, and serve on the first half's workers while its coordinators restart.
- **Failed attempt.** The command first failed if none of them ran. A model that tested that showed that a paused coordinator passed the check, and that a cluster whose previous release was gone could not continue.
- **Cost.** Those coordinators restart twice. Clusters whose nodes have both roles are not covered: their first half stops in one step, directly after the check of all nodes.
- **Open.** A command that follows an interruption in that state assumes the original halves, and stops the workers of the coordinator that was replaced early. Another model showed that with `rollback_after_early_coordinator.py`, an expected failure. No fix was attempted.
- **Test.** `regression/operation/upgrade_stops_last_coordinator.py`, which fails without the fix.
