# A rollback took the workers from a ready coordinator

- **Found by.** A model that tested the fixes of the operator's tools independently.
- **Symptom.** An interrupted upgrade had left both halves serving, in different versions. During the rollback, a session of the first half waited 15 s and got 57P03.
- **Cause.** The command replaces the first half's workers before its coordinators, which then use the other half's workers. Those had another version.
- **Fix.** After an interruption, it drains that half's coordinators first, and starts them after their workers. The command of release 0.4.0 keeps its order.
- **Cost.** Those coordinators are also down while their workers restart.
- **Test.** `regression/operation/rollback_takes_workers_of_ready_coordinator.py`.
