# A killed upgrade leaves its halves (open)

- **Found by.** The manual stated it.
- **Symptom.** After SIGKILL of `cluster upgrade`, its halves replace the failure domains until the command is repeated, even if it has restarted no node.
- **Cause.** Only the command [deletes](crash-during-division-leaves-halves.md) the files `upgrade-half`.
- **Fix.** None was tried. The files cannot simply expire: an operator also writes them by hand, and a cluster with two releases needs them for as long as it has both.
- **Test.** `regression/operation/killed_upgrade_keeps_halves.py` is an expected failure.
