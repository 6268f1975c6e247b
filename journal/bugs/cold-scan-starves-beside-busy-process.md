# A cold scan starved beside busy threads

- **Found by.** A model that tested the system independently.
- **Symptom.** Beside a busy program, a scan of 0.5 s had no answer after 35 s. Its I/O threads got 1% of a core, where their nice value gives them 10%.
- **Cause.** They called `sched_yield` for each batch, which forfeits the rest of the time slice. The node's own compiler threads have the same effect as another program.
- **Fix.** The yield is gone, and the scan takes 3.3 s. Background threads yield only under `SCHED_IDLE`.
- **Cost.** A light query may wait longer for a core beside a cold scan. Neither that nor the yield's gain was measured.
- **Test.** `regression/hangs/cold_scan_starves_beside_busy_process.py`.
