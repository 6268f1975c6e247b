# A rolling restart sent light queries to workers without their rows

- **Found by.** A model that measured rolling restarts. The model that fixed the stalls found the cause.
- **Symptom.** From the second restart on, light queries waited up to 11 s while cores were idle, and the workers that had not been restarted read hundreds of megabytes.
- **Cause.** A worker that has just started passes queries to a unit's second owner. While the next worker was down, the ring named a substitute as that owner, which first had to decode the unit's files. Hedges went there too.
- **Fix.** Only the map's second owner takes such queries and hedges. Two clusters ran side by side, each with four workers, 10 million rows, 500 queries/s and arrivals on 4 cores. In the second restart, the other workers read 650 MB before and 9 MB after, and the slowest query took 9.0 s and 0.3 s. That is one run of each.
- **Cost.** While one owner of a unit is absent and the other is new, all its queries run on code that is not compiled yet.
- **Test.** `QueryPlacerTest.keepsQueriesOnAColdOwnerWhileTheOtherOwnerIsAbsent`.
