# A cold scan's waits for other workers added up

- **Found by.** A model's check of recorded requests, with six workers of 200 MB and two coordinators on eight cores, under faults.
- **Symptom.** Requests had no row for 31 to 67 s. While one worker was throttled and another lost packets, a query used 50 ms of CPU time in each 4 s, and a quarter of the cores were idle.
- **Cause.** Thread dumps showed its loads waiting for copies and extracts. Each file group takes several round trips, and only a single reply had a timeout. A waiting load also kept the one I/O thread that long queries may use, and a stream took turns on that thread with the far longer steps of merges.
- **Fix.** 5 s after its first miss, a scan streams the groups that it would load through other workers, up to 16 million rows. It also abandons a load that then waits for a reply, and stops waiting for that of another scan. A load that waits 50 ms for a reply is detached from its I/O thread. Operations without a query run after those of all queries, apart from every eighth start.
- **Failed attempts.** Letting the running load finish left a query without CPU time for 20 s behind a lossy link. Giving all threads the same kernel priority shortened none of the long waits before these fixes.
- **Cost.** A cold scan that lasts over 5 s can decode rows that other workers decode too, and does not cache them.
- **Test.** `SlowPeerTest`, which has a case for each of the three ways to stop waiting and for the detachment; `ThreadPoolIoExecutorTest.runsOperationsOfALongQueryBeforeOlderOnesWithoutAQuery`.
