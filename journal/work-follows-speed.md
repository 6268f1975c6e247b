# Work follows speed

## Problem

On 32 machines, the largest tenant's queries ran on 31 workers with fixed shares. The slowest machine was 3% idle and the median one 35%. It was half as fast as the median, which is too little for [ejection](slow-workers.md).
The slowest 1% of light queries took 1.9 core-seconds, which is 60 ms on each worker, but lasted 5.7 s.

## Priorities inverted with the cluster's size

Those queries had over 64 million rows, so they were not interactive, and their summed CPU time put them at levels 6 and 7. Each worker thus ran its 60 ms at `SCHED_IDLE`, behind all other queries, loads and network threads.
A query waits for the busiest of its machines, and on a machine that is 3% idle, the lowest priority takes all the queueing.

The limits of rows and CPU time now apply to each four workers. That changes nothing up to four. A wide light query also stays on the foreground threads beyond 134 ms, which a slow machine reaches first.

## What to measure

| Option | Verdict |
|---|---|
| Wall-clock time against CPU time of foreground runs | Used. It shows stolen time and other programs, but not a slow core. |
| An attempt's CPU time against its statement's prediction | Not built. Costs differ more between tenants than between machines. |
| A fixed kernel on each worker | Not built. It misses memory bandwidth and uncompiled code. |
| CPU time for each row, against the median worker of the same attempt | Used, for attempts on four or more workers |

I first divided the CPU time by the mean of a worker's own rows and the median rows, as the cost model does. A worker that had lost rows then seemed faster: one at a fifth of the speed settled at a slowdown of 3.0.
Dividing by its own rows overstates the slowdown of a worker with few rows, but that is what makes the finish times equal.

## Choosing holders

The second owner reads from its disk and lacks the unit's partial results, so a move must gain 30% and 5 ms, with the target's backlog counted twice. With one shard on each worker, an idle cluster moves it at a slowdown of 2.3.

Queries a second in `UnequalSpeedTest`: eight simulated workers, one of which has cores of a fifth of the speed. The simulation is deterministic.

| One client scans all tenants | Equal workers | One slow worker |
|---|---|---|
| First owners | 11.0 | 2.5 |
| Moves, with the first normalization and the final stages on the worker with less work | 11.3 | 4.3 |
| Moves, by a worker's own rows, with the final stages on the faster of two workers | 11.0 | 7.0 |

The middle row had a smaller largest tenant. What remains is granularity: the slow worker's shard is as large as a worker's whole share, so its second owner has twice the work.
