# Large light queries lost their cores to heavy ones

- **Found by.** A model that measured isolation. The model that fixed the stalls found the cause.
- **Symptom.** Beside 32 heavy clients on four workers, 33% and 69% of light queries of 0.2 core-seconds were within 3 times their idle latency. One used 0.3 s of CPU time in 3.8 s.
- **Cause.** Level 5 runs under `SCHED_IDLE`, below the heavy queries' exchanges, spills and garbage collection. Release 05161f3 had that rule too, and missed the bound for one of 119 such queries; why it suffered less was not traced.
- **Failed attempt.** Running all of level 5 on the foreground threads left only 54 to 74% of the small light queries within the bound, because heavy queries pass that level too.
- **Fix.** The coordinator marks an interactive query of one tenant as light if it predicts under 1 s of CPU time. While levels 6 or 7 run, such a query stays at level 4. Switched in one process, the median slowdown fell from 1.5 and 1.7 to 1.1 to 1.3. All 692 large queries of the [final runs](../earlier-measurements.md#light-queries-beside-heavy-ones) kept the bound.
- **Cost.** The start message has one more byte. A small query now preempts a large light one between two steps, not through the kernel. Beside one client of those and 4 heavy ones, 99.8% and 96.3% of the small queries kept the bound, against 99.6% and 99.7%.
- **Test.** `ThreadPoolSchedulerTest.onlyLightGroupsMoveToTheForegroundBesideHeavyOnes`.
