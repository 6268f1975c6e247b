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

## Under overload

A queued query first kept the holders that it had on arrival, and counted as work in flight on all of them. That hid which worker it waited for. It now counts on none, and chooses its holders again in its turn.

| A tenant with one shard on each of eight simulated workers | Equal workers | One of half the speed |
|---|---|---|
| 3 clients | 6.8 | 5.8 |
| 101 clients, holders chosen on arrival | 7.0 | 3.8 |
| 101 clients, holders chosen at the start | 7.3 | 6.0 |

## The priority of exchange threads

A worker's network threads run at nice 10, so that heavy shuffles [give way](isolation.md) to light queries. While the foreground threads are saturated, that also delays light queries on several workers.
Four workers of one thread, each pinned to a core that it shared with the coordinator and the clients, served 16 clients of the dashboard workload and 3 with four forced partitions. The priority alternated in the same processes, which were still warming up.

| Network threads | Median latency of the forced queries, divided by that of the others |
|---|---|
| Nice 10 | 5.1, 8.0, 6.1 |
| Nice 1 | 2.0, 3.6, 4.1 |

On 32 machines, nice 1 lowered the share of credit in light queries' critical paths from 31% to 8%. The rate fell from 517 to 402 a second, but stolen time doubled in that single run, so it decided nothing. That share also turned out to include waits for acknowledgements.
Alternating runs then gave 542, 541 and 532 queries a second at nice 10, and 496, 445 and 529 at nice 1. Nice 10 stays.

## Hedges and restarts on 32 machines

With holders chosen on arrival, one run had 517 light queries a second and a p99 of 0.78 s, against the release's 200 and 2.9 s. The machines were 70 to 91% busy. That run also had the segment store, so it does not show this change's own gain.

No fault was injected, yet the coordinator called a worker slow 38 times, 33 of them for round trips, mostly of 13 to 60 ms, and suspected one 28 times. Each phase had 80 to 180 hedges, and the largest queries up to 1.35 attempts. A heavy query was restarted after 38 s.
Among many machines one always pauses, and repeating the work of 31 for its sake costs more than it saves. A wide attempt now waits for as long as its CPU time before it is hedged, and a heavy one for half its age before it is replaced.
