# Large light queries lost their cores to heavy ones

- **Found by.** A model that measured isolation. The model that fixed the stalls found the cause.
- **Symptom.** Beside 32 heavy clients on four workers, 33% and 69% of light queries of 0.2 core-seconds were within 3 times their idle latency. Release 05161f3 had all. One used 0.3 s of CPU time in 3.8 s, without a wait for admission.
- **Cause.** Level 5 ran under `SCHED_IDLE`, below the heavy queries' exchanges, spills and garbage collection.
- **Fix.** While levels 6 and 7 are active, level 5 runs on the foreground threads. That gave 86 to 100%: the late queries had passed 0.54 s and dropped to level 6. So the predicted CPU time is now a floor and not an addend, foreground threads charge level 5 no wait for a core, and a statement known to be heavy starts at level 6. Then all 77 on four workers, and 385 of 386 on one node, were within the bound.
- **Cost.** A heavy statement that has never completed passes level 5 in the foreground. Small light queries beside 32 heavy clients on four workers had 99.3 and 99.1% before, 98.3 to 99.1% after the first change, and 92.1, 98.7 and 92.1% after all. Those last runs had no control and a short warm-up; this may be a regression, and was not traced. The [figures](../docs/performance.md#light-queries-beside-heavy-ones) have the rest.
- **Test.** `ThreadPoolSchedulerTest.largeLightQueriesMoveToTheForegroundBesideHeavyOnes`, of the first change only.
