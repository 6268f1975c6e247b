# Long queries starved on cores that compilers and loads kept busy

- **Found by.** The model that traced [the waits of a cold cluster](cold-heavy-query-exceeds-30-s.md).
- **Symptom.** A stream that needed 1 s of CPU time ran for 5 s, and was queued for 12 s more.
- **Cause.** The I/O threads have nice 10, and long queries may use one of a small worker's two, in turns with merges. A cold query of all tenants is long after 134 ms of CPU time, however light it is later. Only the compute threads moved their work to the foreground on busy cores.
- **Fix.** One signal, `ThreadPoolScheduler.isStarved`, moves all of a query's steps and reads to foreground threads. Merges keep their low priority, so they no longer take turns with streams. The foreground I/O and disk threads have nice 1, so that they do not count as the contention that they react to.
- **Failed attempts.** One priority for all threads gave loads ahead and merges the gain. The normal share for the workers' network threads, and nice 10 for the optimizing compiler, did not shorten the longest wait in one run each. With only one foreground thread for long queries, the heavy query still took 20 to 48 s.
- **Undone.** Background threads also waited five to six times as long as they ran while a quarter of the cores were idle, so for a while their short waits added up to starvation. But a node's own I/O threads then caused that state, and heavy scans took the foreground of a node that had its cores to itself.
- **Cost.** While a node starves, heavy queries compete with light ones for cores and for the threads that read the disk. Light queries' latency in that state was not measured. Beside eight heavy scans on four otherwise idle cores, their 99th percentile was 10.9 ms before and 10.7 ms after, and 13.2 ms with the undone rule, in one run each. A worker has a quarter more foreground I/O threads.
- **Test.** `regression/hangs/cold_heavy_query_gets_tenth_of_busy_cores.py`; `ThreadPoolIoExecutorTest.readsForLongQueriesOnForegroundThreadsOnlyDuringStarvation`.
