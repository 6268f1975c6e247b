# An upgrade from 0.4.0 activates a refused view

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** Both coordinators of 0.4.0 had refused a misspelled column in a view, and served its previous version. `cluster upgrade` exited with 0, and the view then gave 42703.
- **Cause.** The [checks](restart-activates-refused-view.md) rely on `/health` and `refused-views.json`. Release 0.4.0 reports a refusal in neither.
- **Status.** Open, with an upgrade step. That release shows it only in its log and in `system.configuration`, for which the command has no credentials. Refusing every unreadable view would block the upgrade of a cluster that has dropped a table.
- **Test.** None in CI, which does not build 0.4.0. With that release: misspell a column in a view, wait for the error in `system.configuration`, upgrade, and query the view.
