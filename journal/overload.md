# Overload

## Problem

With 1,024 clients on 16 cores, throughput fell from 7,800 to 3,100 queries/s, and the largest light queries lasted as long as the run. There were two separate causes.

All figures here are single runs with 50 million rows and the engine on 4 cores of an 8-core virtual machine; four workers and their coordinator share those cores. The hosts were busy: one process
served between 4,100 and 6,200 queries/s from 64 clients at different times, so only neighboring runs compare.

## Memory: execution slots

Admission counted only memory, about 4 MB for a large light query, so hundreds ran at once, evicted the cache and spilled.

| Option | Verdict |
|---|---|
| A default for `--tenant-concurrency` | Not built. It costs every query a round trip, and a tenant's heavy or stalled queries would block its light ones. |
| Admit while the run queue is short | Not built. The queue is also short while queries wait for a cold cache, which is when further ones do most harm. |
| Slots for each fourfold range of cost | Not built. In a closed loop the whole backlog gathers in one range. If that has 1% of the queries, 1,024 clients wait 15 s there. |
| Slots for each tenant in three wide classes, with all light queries in one, oldest first | Chosen. |

Attempts that wait for a client or a peer give up their slots, or a few stalled clients would block a worker. The first version took an instance's wait reason for proof of that. A woken instance keeps its reason
until it runs, so a long run queue released the slots of partitioned queries: with 1,024 clients a worker had 5,000 live instances.

## The run queue: deadlines and a floor for each level

A tenant's backlog ran in strict order of each query's own level, so new queries overtook an old one for ever. Between the levels, all but the lowest shared a floor of 2%.
Now a query is overtaken for at most 8 times its own CPU time, and each level earns a quarter of the time of those above it.

| Queries/s, and the slowest query | 64 clients | 1,024 | 4,000 |
|---|---|---|---|
| Before | 5,293; 1.2 s | 3,637; 21 s | 633; 35 s |
| Execution slots | 4,579; 1.7 s | 3,645; 14 s | 2,984; 21 s |
| And the new run queue, on another host | 6,154; 0.5 s | 5,498; 3.0 s | 3,781; 14 s |

These rates understate the later columns, because the load generator divides by a time that includes draining its backlog. The rates below are from the coordinator's counters.

On one thread beside 24 clients of 25 ms queries, a query of 200 ms had not finished after 30 s. It now takes 1.5 to 2.0 s.

**This was also the 12 s stall with 64 partitions.** Twelve seconds was the length of the run. With costlier queries, 64 clients are enough to give the largest tenant a backlog. Its large queries then starve and hold their clients,
so the median of the remaining queries falls. On one-thread workers the old build shows it in 6 of 6 runs (slowest query 12.2 to 13.2 s).
In 20 runs of the new one, the slowest query took 0.9 s.

## Where the backlog runs

The backlog is demoted to level 6, and so ran on the background threads. Each query of another tenant then woke a foreground thread and preempted one of those. Three variants alternated in one process:

| Backlog of 1,024 clients, four rounds | Queries/s | Million rows/s | Median latency |
|---|---|---|---|
| 64 clients, for comparison | 3,232, 3,621, 4,359, 4,792 | 251, 281, 333, 355 | |
| On the background threads | 2,210, 3,113, 3,369, 4,711 | 165, 242, 210, 348 | 1 to 3 ms |
| **On the foreground threads** | 3,748, 4,426, 4,360, 3,973 | 309, 337, 280, 288 | 3 to 8 ms |
| Not demoted | 4,371, 4,171, 4,958, 4,570 | 309, 329, 364, 293 | 5 to 57 ms |

Without demotion, one tenant's short queries would delay all longer ones of the others.

With that choice, on two hosts and without the reuse of partial results:

| Load | Queries/s | Million rows/s | Slowest query |
|---|---|---|---|
| 64 clients, median of the five runs around the others | 3,681; 4,169 | 283; 322 | 0.7 s |
| 1,024 clients | 3,670; 4,046 | 278; 307 | 5.1 s; 8.3 s |
| 4,000 clients | 3,440; 4,193 | 249; 312 | 14 s |
| Open loop at twice the capacity, 1,000 connections | 3,653; 4,301 | 276; 332 | |
| At five times | 3,914; 4,243 | 300; 300 | |

The best runs of 64 clients reached 4,436 and 4,548 queries/s. From 5 s after the last overload, p99 was 9 ms; the 0.4 to 0.5 s before that include the start of a new load generator.

## One tenant with 1,000 clients

The largest tenant raised the other tenants' p99 1.1 times on one node and 1.6 times on four workers. A small tenant was harder: its queries cost the network threads as much as the compute threads.

| Variant, each with one or two hosts | Others' p99, one node | Four workers |
|---|---|---|
| Without that tenant | 7 to 17 ms | 11 to 20 ms |
| Backlog on the foreground threads | 30, 35 ms | 102 to 120 ms |
| The coordinator queues a tenant that starts 48 queries in one iteration of its event loop | 32, 38 ms | 41 to 103 ms |
| Instead, admission tells the scheduler of the backlog | 25, 34 ms | 40, 96 ms |
| **And a backlog of queries under 0.5 ms stays on the background threads** | 12 to 25 ms, 1.3 to 1.8 times | 34, 38 ms, 2.7 and 3.0 times |

The first two variants omit the runs in which the load generator itself was the bottleneck. I had guessed that the flood waited in the sockets, but it already waited for admission; the commit
"Move a flood of tiny queries from the sockets into the admission queue" has that code. The cause was that compute threads at normal priority took the cores from the network threads. Whether the last step needs the one before it was not measured.
It costs the flooding tenant about 30% of its rate. Four workers still miss the aim of 2 times: the flood's network threads, whose priority is normal, use nearly half of the shared cores.

## Other programs on the cores

A background thread that loses its core holds its task for up to a second, and nothing can raise its priority again. Starvation must therefore be known before it takes a task. A probing thread at idle priority would
block safepoints in the same way. Instead, foreground threads run at nice 1, so that Linux accounts all compute threads of all nodes as nice time, and plain user time in `/proc/stat` shows other programs.

Beside a busy loop on each core, a query of 0.63 s took 2.6 to 5.7 s, and now takes 1.5 to 1.8 s. Programs with a positive nice value are still detected only after a step.

## Stalled clients

Aggregations could not spill under a blocked consumer, and the pool asked the largest query to spill, which was the one that still ran. They now spill once stalled for 0.5 s, if queries hold a quarter of the pool.
Beside 40 of them on a 4 GB node, a query of 0.2 s took 0.40 to 0.64 s, and now takes 0.18 to 0.26 s. The price is one copy of the output of tables above 1 MB, because a spill reuses the table's vectors; I did not time it.

## Pacing a flood

On four workers, a small tenant's flood ran at 6,000 to 7,000 queries/s, and its network threads took 226% of the four cores. They have no priority levels, and a connection may serve any tenant, so the only control is the rate.
`BacklogPacer` delays the release of the flood's slots while other tenants are active.

The largest tenant's flood had the opposite cause: it ran on the foreground threads, a rule meant for a general overload. That rule now needs the other tenants to cause a fifth of the load.

| p99 of the other tenants' 500 queries/s, alone and beside the flood, in ms | One node | Four workers |
|---|---|---|
| Small tenant, before | 8.6; 13.7, 9.4 | 9.3; 36, 114 |
| **Paced** | 8.6; 8.9, 10.2 | 8.1; 8.5, 10.7 |
| Largest tenant, on the foreground threads | 4.7; 5.5 | 5.8; 12.1 |
| **On the background threads** | 5.7; 4.4 | 7.6; 7.1 |

The small tenant gets 3,000 queries/s while others are active, instead of 16,000 on one node and 6,500 on four workers. Each query of another tenant allows two more, so an overload with the usual mix is not paced.

## Age across workers

An attempt on several workers queues for them one after the other, and began at the end of each queue. It now keeps its age. At 50 million rows hardly any light query has two workers, and the slowest query with 1,024 clients did not improve
(4.5 s before and 5.3 s after, in one process, at 4,532 and 3,837 queries/s). The change rests on the argument alone.
