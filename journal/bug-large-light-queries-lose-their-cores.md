# Large light queries lose their cores to heavy ones

- **Found by.** A model that measured isolation. The model that fixed the stalls found the cause.
- **Symptom.** Beside 32 heavy clients on four workers, 33% and 69% of light queries of 0.2 core-seconds were within 3 times their idle latency. Release 05161f3 had all. One used 0.3 s of CPU time in 3.8 s, without a wait for admission.
- **Cause.** Level 5 runs under `SCHED_IDLE`, below the heavy queries' exchanges, spills and garbage collection.
- **Failed attempt.** Running level 5 on the foreground threads while levels 6 and 7 are active kept all 77 large queries on four workers, and 385 of 386 on one node, within the bound. But heavy queries pass level 5 too. With 10 million rows, only 54 to 74% of the small light queries stayed within it, against 89 to 97% in alternating runs of 9ea75866. It was undone.
- **Kept.** The predicted CPU time is a floor and not an addend, foreground threads charge long queries no wait for a core, and a statement known to be heavy starts at level 6. These were not measured without the undone change.
- **Open.** The next attempt should move only interactive queries that are predicted to end at level 5.
- **Test.** None. `bench slowdown --heavy-clients 32 --requests 5 --query-file workloads/dashboard/long-queries/page_sessions.sql --binding tenant_id=LARGEST` shows it.
