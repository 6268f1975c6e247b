# Idle cursors leave too little memory for a large uncached scan

- **Found by.** The model that limited the memory of idle cursors.
- **Symptom.** After 150 cursors have opened at once and become idle, a top-5 over eight uncached columns times out, in four of four runs. `SELECT 1` and a result of 700 kB answer, and all cursors return their rows.
- **Cause.** The cursors settle at about 82% of a worker's pool, 6 MB each. The query is admitted, but its Parquet stream does not fit in the rest. It is retried with a minimum that is too large for the headroom, and waits until a cursor ends. During the burst it also waits its turn for buffers.
- **Fix.** The share is gone. Idle cursors spool their results, or are aborted, when others need their memory. See [the arbitrator](../memory-arbitrator.md).
- **Test.** `regression/hangs/cursor_burst_blocks_cold_scan.py`.
