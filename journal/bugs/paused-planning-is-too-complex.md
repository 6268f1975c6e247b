# A pause during planning made a statement too complex

- **Found by.** A model that tested the system independently.
- **Symptom.** A statement whose coordinator was paused or starved for 20 s while it planned failed with 54001, which clients do not retry.
- **Cause.** The limit counted elapsed time.
- **Fix.** It also needs 20 s of the thread's CPU time.
- **Cost.** On saturated cores, a statement that is too complex holds a planning thread for longer.
- **Test.** `PlanningSchedulerTest.countsNoPauseTowardTheTimeLimit`.
