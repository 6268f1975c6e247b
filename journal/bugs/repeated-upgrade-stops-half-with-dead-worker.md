# A repeated upgrade stopped the serving half if it had a dead worker

- **Found by.** A model that tested the fixes of the operator's tools independently.
- **Symptom.** No coordinator was ready for 7 to 10 s, and the command exited with 0.
- **Cause.** A half counted as serving only if all of its nodes were ready.
- **Fix.** A half with a ready coordinator and a ready worker ranks between a complete one and one that does not serve. The lower one is restarted first.
- **Cost.** None.
- **Test.** `regression/operation/repeated_upgrade_stops_half_with_dead_worker.py`.
