# One step of progress canceled a long wait for a blocked file

- **Found by.** A model that tested operations independently, in a history with faults.
- **Symptom.** Beside one blocked file, four queries had neither a row nor an error until its lease ended after 39 to 44 s.
- **Cause.** A trace of the workers' reports showed two resets of `ProgressWatchdog`'s clock. One attempt reported progress in the half second in which it failed after 15 s of waiting, so its retry inherited no wait. One retry reported progress once, 5.5 s after its start and between reports of the stalled read, which counted as a recovery.
- **Failed attempt.** Commit 47386ae6 let a new attempt inherit a wait that progress had ended within 2 s, and ignored progress for 5 s after each fault and each report of a stalled read. The four queries then failed with 08006 after 35 to 37 s, which is still too late. A model that tested it independently showed a query that it failed after 28 s, although a third of its files had become readable 7 s before. It was undone.
- **Fix.** None. In the traces, the cold first attempts made progress for 6 to 12 s, and the 30 s count from then.
- **Cost.** None.
- **Test.** `regression/hangs/blocked_file_exceeds_30_s.py`, an expected failure.
