# A restart activated a view that the coordinators had refused

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** The command exited with 0, and the view failed with 42703.
- **Cause.** Only a reload compares a view with its previous version.
- **Fix.** `/health` lists `refused_config_parts`, and the commands stop no node that has any.
- **Cost.** One further request of `/health` for each node. A [crash](crash-activates-refused-view.md) has its own fix.
- **Test.** `regression/operation/restart_activates_refused_view.py`.
