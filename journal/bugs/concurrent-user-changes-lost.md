# Concurrent changes of users were lost

**Found by.** A model that tested the system independently.

**Symptom.** Of 15 concurrent `set-user` and `remove-user` commands that all exited with 0, 6 to 8 had no effect. Two concurrent `security
init` commands left a node certificate that `ca.crt` did not verify.

**Cause.** Each command read, changed and replaced `users.json` without a lock. Nothing was synced to disk.

**Fix.** `SecurityEditor` makes every change under a file lock, and `DurableFiles` syncs each file and its directory. `init` generates the
certificates first and checks under the lock that no file exists. The cost is two syncs for each file. The syncs are not tested with a real
power loss. Two suspicions from reading the code were confirmed too. `SLUICE_PASSWORD_FILE`, meant for `sluice query`, gave each new user
the operator's password; `set-user` now takes only the flag. `set-user sluice` left `sluice.password` stale, and now rewrites it.

**Test.** `SecurityCommandTest`, and `regression/lost_changes/concurrent_user_changes_lost.py` for separate processes.
