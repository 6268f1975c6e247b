# A heavy query on a cold, saturated cluster has no row for 30 s

**Open.**

- **Found by.** A model's check of recorded requests, with six workers of 200 MB and two coordinators on eight cores, under faults.
- **Symptom.** The first query of all tenants, which needs about 12 s of CPU time, has no row for 49 to 71 s. It has not ended when a file is deleted after 25 s, and the first faults restart it again.
- **Cause.** It is computing. The cores are saturated for the first 35 s, a third of them by the compilers. The I/O threads that decode for it have nice 10, and on its last worker it got 15% of a core.
- **Not explained.** In one run its last attempt then used under 0.2 s of CPU time in 22 s, while one of its workers was stopped for 80% of the time and not ejected. A light query of all tenants took 40 s in that run.
- **Attempts.** Ending its [waits for other workers](waits-for-peers-add-up.md) removed the periods without CPU time, but its first attempt still lacked a few seconds. One kernel priority for all threads was tried only before that, and did not help. Giving the reads of heavy queries the normal priority on busy cores was not tried; it would cost light queries their latency.
- **Test.** Each cause under [Traces](#traces) has one. The check itself takes too long for CI.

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

## Traces

A build that logged each attempt, and each scan's queued, running, CPU and waiting time, showed five causes. Each has a file:
[starved reads](low-priority-reads-starve.md), [retries that waited for peers again](retries-wait-for-peers-again.md), [waits for extracts](waits-for-extracts-add-up.md),
and [a slow worker that was not ejected](slow-last-owner-prolongs-queries.md); the second has two. The check deletes or replaces a file every 10 s on average, which ends each attempt that has yet to read it.

Of the eight cores, in the first minute, the compilers take 2 to 3, arriving files and their extracts up to 1.8, the collectors 0.3 to 1.5, and the workers' network threads 0.5. Operators and streams have about one.
In one run each worker was at a safepoint for 20 to 30% of the time.

These runs had eight cores to themselves, no steal time, and a sampler of `/proc` beside them. They waited 1 s instead of 60 s for the cluster to settle. None had a wrong row.

| Build | Seed | Load | Longest waits, apart from those for a paused coordinator |
|---|---|---|---|
| Before | 212 | 120 s | 61 and 44 s |
| The same, with a profiler | 212 | 75 s | 49 and 28 s |
| With traces, as are all below, and nice 1 instead of 10 and `SCHED_IDLE` | 212 | 65 s | 45 and 30 s |
| With traces only | 212 | 65 s | 37, 34 and 31 s |
| Foreground reads on one thread, and one deadline for all attempts | 212 | 75 s | 28 and 24 s |
| The same, with the normal share for network threads | 212 | 75 s | 48 and 30 s |
| Instead with nice 10 for the optimizing compiler | 212 | 50 s | 34 and 22 s |
| Foreground reads on two threads, files counted once, slow workers left | 212 | 240 s | 23 s: **passed** |
| The same | 211 | 240 s | 38 and 30 s |
| Also with the deadline for extracts | 211 | Stopped at its start, because its traces were incomplete | |
| The same | 211 | 240 s | 30 s, of which the query's coordinator was cut off for 20 s. One disk tier had 707 of 629 MB in one sample |
| Also with nice 10 for arrivals, which was dropped | 211 | 240 s | Six of 33 to 42 s. One disk tier had 729 MB during the same kind of fault, and the fill had not ended after 1 s |

The first such sample was taken after the check had copied an old cache over the directory of a killed worker, and before the new process answered. The next one had 142 MB.

## Runs of the unchanged check

The first two had a further change, which was dropped because it was not tried with many clients: at its deadline a scan also stopped waiting for a permit to request an extract, and for another load of a small group.
Traces had shown waits of up to 9 s for such loads. Both builds also still let contended scans stream, and summed a background thread's short waits.

| Build | Seed | Result |
|---|---|---|
| With that change | 211 | Failed: a heavy join had no row for 37 s, and then got 08006 after the loss of three workers |
| The same | 523 | Failed: the same join had none for 39 s, and then got 08006 after the loss of two |
| The same | 212 | Stopped at its start, for the fix of [a regression](waits-for-extracts-add-up.md) |
| With that fix, and without the dropped change | 212 | **Passed**; the longest wait was 29 s |

Seeds 211 and 523 were not run on that last build.

## What remains

- Each lost worker, deleted file and ejection starts a query again, and an attempt on cold workers takes 5 to 15 s. Such an attempt progresses, so the watchdog does not end the query.
- Under overload the collector's pauses make one worker after another slow. Hedges then repeat the same streams, and ejections restart heavy attempts.
- Contended scans' waits for extracts, and waits for another load of a small group, have no common deadline.
