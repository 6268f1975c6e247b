# A first execution is refused the light share beside idle cursors

- **Found by.** A model that tested the recent fixes independently.
- **Symptom.** With 81 to 83% of a pool of 182 MB in idle cursors, the first execution of a top-5 query over 7 uncached columns reaches its timeout of 15 s. Before [the light share](heavy-joins-leave-no-scan-memory.md) existed, it took 0.3 s.
- **Cause.** A statement that has never completed is not predicted to be light, so it must leave the last sixteenth of the pool free. Its retry waits for admission.
- **Failed attempt.** Commit 52b4d45c kept that share free only while attempts without a delivered row held 40% of the pool. This script passed, but each further cursor then took the share and kept it. Another model that tested it independently showed that 40 idle cursors then blocked even light statements that had completed, as they do in ab44bb69. That is worse, so it is undone. A worker cannot tell such a cursor from a light query before its first row.
- **Fix.** The share is gone. Idle cursors spool their results, or are aborted, when others need their memory. See [the arbitrator](../memory-arbitrator.md).
- **Test.** `regression/hangs/light_share_blocks_first_execution.py`.
