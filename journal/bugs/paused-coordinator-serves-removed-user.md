# A coordinator served a removed user right after its pause

- **Found by.** A model that tested the system independently.
- **Symptom.** In about one pause of seven, a statement that had waited returned rows to a user who was removed 3 s earlier.
- **Cause.** It raced with the thread that polls `users.json`.
- **Fix.** A check of a user waits for a poll if none has begun for a second. If the file system does not answer, it waits once, for 250 ms, so that a frozen disk blocks no network thread. [`PauseMonitor`](paused-coordinator-accepts-removed-key.md) has since replaced that wait.
- **Test.** `PauseMonitorTest` and `regression/lost_changes/paused_coordinator_serves_removed_user.py`.
