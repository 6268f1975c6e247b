# A heavy query on a cold, saturated cluster has no row for 30 s

**Open.**

- **Found by.** A model's check of recorded requests, with six workers of 200 MB and two coordinators on eight cores, under faults.
- **Symptom.** The first query of all tenants, which needs about 12 s of CPU time, has no row for 49 to 71 s. It has not ended when a file is deleted after 25 s, and the first faults restart it again.
- **Cause.** It is computing. The cores are saturated for the first 35 s, a third of them by the compilers. The I/O threads that decode for it have nice 10, and on its last worker it got 15% of a core.
- **Not explained.** In one run its last attempt then used under 0.2 s of CPU time in 22 s, while one of its workers was stopped for 80% of the time and not ejected. A light query of all tenants took 40 s in that run.
- **Attempts.** Ending its [waits for other workers](waits-for-peers-add-up.md) removed the periods without CPU time, but its first attempt still lacked a few seconds. One kernel priority for all threads was tried only before that, and did not help. Giving the reads of heavy queries the normal priority on busy cores was not tried; it would cost light queries their latency.
- **Test.** `regression/hangs/cold_heavy_query_gets_tenth_of_busy_cores.py`, an expected failure, shows the share of a core.

Runs of the check, on virtual cores of a machine whose other cores were busy. None had a wrong row, and all failed.

| Build | Seed | Load | Waits over 30 s |
|---|---|---|---|
| Before the fixes | 212 | 240 s | 31, 42 and 58 s |
| The same, once with equal priorities and twice with a profiler or thread dumps | 212 | Four runs of about 80 s | 3 to 5 each, up to 67 s |
| With the deadline for loads | 212 | 80 s | 69 s |
| Also with detached loads; up to 33% steal time | 212 | 80 s | 33, 41 and 60 s |
| The same, with the bound on pauses | 212 | 240 s | 68 s, and an [incomplete fill](fill-never-retries-omissions.md) |
| Also with abandoned loads | 212 | 80 s | 49 s |
| The same | 212 | 240 s | 40 and 71 s |
| The same, while builds and three other clusters shared its cores | 211 | 240 s | 17, four of them the clients' limit of 100 s. One disk tier had 678 of 629 MB in one sample, which was not traced |
