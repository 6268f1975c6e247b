# Idle cursors leave too little memory for a large uncached scan

- **Found by.** The model that limited the memory of idle cursors.
- **Symptom.** After 150 cursors have opened at once and become idle, a top-5 over eight uncached columns times out, in four of four runs. `SELECT 1` and a result of 700 kB answer, and all cursors return their rows.
- **Cause.** The cursors settle at about 82% of a worker's pool, 6 MB each. The query is admitted, but its Parquet stream does not fit in the rest. It is retried with a minimum that is too large for the headroom, and waits until a cursor ends. During the burst it also waits its turn for buffers.
- **Fix.** The share is gone. Idle cursors spool their results, or are aborted, when others need their memory. See [the arbitrator](../memory-arbitrator.md).
- **Test.** `regression/hangs/cursor_burst_blocks_cold_scan.py`.
- **The test on few cores.** It slept for 20 s in place of waiting for its cursors. Opening them takes 43 to 58 s of CPU time on new JVMs, so with a core or less the pools were still at 90%, and the query took part in the burst: it was preempted once, as were 127 cursors, and took 11 s. The script now waits for every first fetch, fails if one is missing after 180 s, and starts the queries at once. On under one core they then took at most 0.6 s. A query that arrives during such a burst still waits its turn.
- **Open: a query during the burst.** On three cores of a busy machine, the top-5 took 2.2 s in one run, and timed out after 10 s in another. In a third, on cores that a second cluster shared, it was queued for 5.2 s and had used 2.1 s of CPU time on cold code. No change was tried. The script now reports any other error before such a timeout, so that the expected failure hides none.
