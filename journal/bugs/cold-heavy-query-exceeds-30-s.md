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

Later runs of the unchanged checks all failed. None had a wrong row.

| Check | Seed | Result |
|---|---|---|
| `check_storage_history.py` | 211 | Waits of 30, 34 and 61 s, and one sample of a disk tier above its limit |
| The same | 212 | One wait of 32 s |
| The same | 757 | Seven waits of 35 to 45 s |
| `check_history.py` | 757 | One heavy query had no row for 34 s |

## Second traces

A build of c634e179 logged each attempt, the state and stack of each scan's tasks every 2 s, and each request between workers. About ten of the long waits on that build and on its variants were read in detail.
None was a hang: apart from the seconds of a fault itself, an operator ran or a read ended every few seconds, so `ProgressWatchdog` rightly failed none.

| Cause | Evidence | State |
|---|---|---|
| The cores are saturated, mostly not by queries | Of 654 s of CPU time in one run, the compilers took 187 s, the threads that answer other workers 119 s, the collectors 86 s, and operators and scans 103 s. Workers spent 165 s at safepoints or reaching them. | Open |
| With over four cold queries on a worker, [no scan stops waiting for loads](cold-clients-stream-instead-of-sharing-loads.md) | One load took up to 14 s, in many consecutive round trips, and a scan runs one at a time. A query of under 2 s of CPU time for each attempt took 81 s. | Open; see the variants |
| Contended scans do not stop waiting for extracts | A join took 29 s, mostly in such waits | Open; see the variants |
| Slow workers discard attempts that have nearly ended | A query took 43 s | [Fixed](slow-workers-discard-finished-scans.md) |
| A hedge runs on after its worker has recovered | Three attempts of one query streamed the same files on the same three workers | Open. Stopping the others was not tried: a worker that pauses again, or whose read stalls again, would find the query without hedges. |
| Each deleted file and lost worker starts the query again | The query of 81 s had eight attempts | By design |

Variants, of which none was kept:

- **A** lets every scan stream at its deadline, however many queries are cold. That is the state which made bursts time out.
- **B** lets four queries of a worker do so at a time, unless over four need each of their columns. It includes the fix for slow workers.
- **C** is B, and also lets contended scans stop waiting for extracts.

These runs of `check_storage_history.py` had traces, and waited 1 s instead of 60 s for the cluster to settle, so six also reported an unfinished fill. None had a wrong row.
They had eight virtual cores to themselves, on a machine whose other cores were overloaded. The median CPU time of a decoder for one extract shows that the cores' speed probably varied twofold.

| Build | Seed | Load | CPU time of an extract | Requests | Waits over 30 s |
|---|---|---|---|---|---|
| Unchanged | 757 | 150 s | Not logged | 218 | 32, 34, 47 and 81 s |
| Unchanged, with a log of safepoints and a sampler | 757 | 100 s | 8 ms | 163 | 43 and 49 s |
| A | 757 | 150 s | 7 ms | 368 | 33 s |
| A, with the normal priority for decoders | 211 | 150 s | 7 ms | 636 | None: **passed** |
| C | 757 | 240 s | 10 ms | 293 | Four of 31 to 37 s |
| C, with the normal priority for decoders | 757 | 150 s | 13 ms | 176 | Ten of 31 to 68 s |
| Unchanged | 757 | 120 s | 8 ms | 265 | Three of 30 to 31 s |
| C | 757 | 120 s | 9 ms | 149 | Six of 31 to 55 s |
| B | 757 | 120 s | 13 ms | 118 | Six of 35 to 71 s |
| B | 757 | 120 s | 16 ms | 100 | Nine of 32 to 100 s, the clients' limit |

So B and C showed no gain: their scans then queued for I/O threads and cores instead of for peers. In one run each, C also took 12.8 instead of 11.7 s for 32 simultaneous cold queries of the same columns, and 25.3 instead of 20.7 s for different ones.
Compare further variants on cores of a constant speed.

With only the fix for slow workers, and without traces, the unchanged check **failed** on seed 211: three of 1,007 requests waited 34, 36 and 36 s. It had no other violation. The other seeds and `check_history.py` were not run on that build.

On commit daec0988, with eight cores for each of three concurrent checks, seeds 212 and 863 passed. Seed 211 failed with waits of 31 to 45 s, and no wrong row.

## The disk tier above its limit

The fault `mixed_disk` kills a worker, copies an old cache over its directory and starts it. The check samples that directory even while the new process does not answer.
In five of the runs above, such a sample was 8 to 47 MB larger than the last one before the fault, and the next was less than half as large: `DiskTier` deletes overlapping files and enforces its capacity when it opens.
No sample of these runs exceeded 519 of 629 MB, so the violation did not recur. The check's own copy is its probable cause.

## What remains

- Each lost worker, deleted file and ejection starts a query again, and an attempt on cold workers takes 5 to 15 s. Such an attempt progresses, so the watchdog does not end the query.
- Under overload the collector's pauses make one worker after another slow. Hedges then repeat the same streams, and ejections restart heavy attempts.
- Contended scans' waits for extracts, and waits for another load of a small group, have no common deadline.
