# A crash activated a view that the coordinator had refused

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** After SIGKILL and a start, a working view failed with 42703, and `system.configuration` showed no refusal.
- **Cause.** A start had no previous version to compare with, and must accept views that a schema change has broken. The [earlier fix](restart-activates-refused-view.md) covered only planned restarts.
- **Fix.** While it refuses a change, a coordinator keeps the refused files and those in force in `refused-views.json`. A start that finds the same refused files applies the others, and then reloads as usual. Storing every accepted version was rejected: a view that is added while the cluster is down, for a table that does not exist yet, would then hold back all other changes.
- **Cost.** One write for each refused change. A change that is made while the node is down, or after the loss of its state directory, is still taken as it is.
- **Test.** `regression/operation/crash_activates_refused_view.py`, which fails without the fix.
