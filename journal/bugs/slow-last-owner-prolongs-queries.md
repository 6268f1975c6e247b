# Queries stayed on a slow worker that could not be ejected

- **Found by.** The model that traced [the waits of a cold cluster](cold-heavy-query-exceeds-30-s.md).
- **Symptom.** While one worker was stopped for 80% of the time, attempts of under 1 s of CPU time on each worker took 13 to 26 s. A changed file then started them again on the same workers, for 31 s in all.
- **Cause.** The worker was known to be slow. But another was restarting, so it was the last owner of some units, and was not ejected. Only an ejection moved attempts.
- **Fix.** A query of up to 16 million rows that has spent 4 s on such workers is hedged without them, or started again if it is heavy. Its later attempts avoid them too. Other workers read the missing units from the files.
- **Failed attempt.** At first any number of slow workers was avoided. Under overload, collections make one worker after another slow, and attempts ended up on one or two. Now at most a quarter may be slow.
- **Cost.** Such a query loses up to 4 s of work, or more if the worker became slow late, [unless its scan has nearly ended](slow-workers-discard-finished-scans.md). A larger query stays, as does one whose rows have left.
- **Test.** `SlowWorkerTest.leavesASlowWorkerThatIsTheLastOwnerOfAUnit`.
