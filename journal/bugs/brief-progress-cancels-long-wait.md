# One step of progress canceled a long wait for a blocked file

- **Found by.** A model that tested operations independently, in a history with faults.
- **Symptom.** Beside one blocked file, four queries had neither a row nor an error until its lease ended after 39 to 44 s.
- **Cause.** A trace of the workers' reports showed two resets of `ProgressWatchdog`'s clock. One attempt reported progress in the half second in which it failed after 15 s of waiting, so its retry inherited no wait. One retry reported progress once, 5.5 s after its start and between reports of the stalled read, which counted as a recovery.
- **Fix.** A new attempt also inherits a wait that progress has ended within the last 2 s. The 5 s in which progress cancels no wait of earlier attempts begin again at each fault and each report of a stalled read.
- **Result.** The four queries fail with 08006 after 35 to 37 s in one run on three cores. That is still above the 32 s that the tester allowed from their start. In the traces, the cold first attempts made progress for 6 to 12 s, and the 30 s count from then.
- **Cost.** While faults or stalled reads recur, a retry keeps the earlier waits, and so has less time for a further wait, at least 3 s.
- **Test.** `ProgressWatchdogTest.countsTheWaitBeforeProgressThatAFailureFollowsAtOnce` and `countsEarlierWaitsAfterProgressThatFollowsAFurtherFault`. The finder's `blocked_file_exceeds_30_s.py` is an expected failure.
