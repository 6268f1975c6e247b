# From 8 workers to 200 and 1,000

## Problem

Queries had run on at most eight workers on one machine. The target is 200 workers with 1.28 million live instances, and tests with 1,000 processes.

All runs used 25 virtual machines for workers and 8 for coordinators and clients, each with 8 AMD EPYC cores and 32 GB, over TLS. Their network is a tunnel in user space:
a round trip takes 2 ms, one TCP stream carries 44 MB/s, and the tunnel takes up to two cores of each machine. Hosts differ by up to a factor of 1.8. Each figure is from one run.
[docs/sizing.md](../docs/sizing.md) has the final figures, and [placement.md](placement.md) the changes to placement.

## What broke

| Symptom | Cause | Change | Its effect |
|---|---|---|---|
| The first two heavy queries on 200 workers failed after 8 attempts each. | Each worker opened 199 links at once. The JDK's TLS handshake, not yet compiled, kept its network thread busy beyond the links' 8 s. | BoringSSL. | No link failed when a cold cluster started 4,000 queries of 64 workers each. |
| When 4,000 stalled queries resumed, 1,676 failed on silent links. | The tunnel dropped packets in the burst. With TCP's exponential backoff, about four consecutive losses make 8 s. | `TCP_THIN_LINEAR_TIMEOUTS`, and `TCP_RTO_MAX_MS` of 1 s. | All 4,000 were correct. The two options were not measured apart. |
| `heavy_company_usage` took 11 s and 500 s of CPU on 200 workers, against 3.6 s on 8. | Plans assumed 4 workers, and broadcast 5 million rows. | A fourth plan form, which assumes 64 and is used from 16 workers on. | 1.8 s and 48 s of CPU. This includes the next change and others' work on operators. |
| Among 200 nodes a frame held 5 KB and cost three messages. | One 1 MB buffer is divided among all targets. | An exchange gets one share of the buffers for every 32 nodes. | `heavy_page_reach`, which has no join, went from 2.2 to 1.0 s; its code was warmer too. |
| Light queries with 64 partitions were bound by packets, with compute threads 15% busy. | Each stream's acknowledgement was a packet. | It waits up to 10 ms for another message. | From 6,450 to 7,300 queries/s, together with others' changes. I had hoped for 1.4 times. |
| After nodes moved to ZGC, 827 and 448 of 4,000 queries failed on a cold cluster. | ZGC cannot use the AOT cache, and handshakes took up to 11 s. | A handshake gets 20 s; an established link keeps 8 s. | None failed. |
| A coordinator of 1,000 workers stopped answering for 8 minutes. | Thousands of link failure reports each recomputed the view, at a cost of links × excluded workers. I inferred this from the code and from the silent log; I took no stack dump. | At most two refreshes a tick, a selection with adjacency lists, and at most 4,096 recorded links. | The same setting on warmer workers ran without an error or a retry, so it did not repeat the burst of reports. Only a unit test covers that. |
| The same cluster held 206,000 links, and their heartbeats took 39% of each machine. | Each suspicion moved the windows of 256 workers, and links were never closed. | A node with more than 256 peers closes links that are idle for a minute. | Tested on two transports, and not observed on the large cluster. |
| 1,000 idle workers took 0.13 cores of a coordinator's network threads. | A heartbeat and a timer wake-up each second for each link. | The heartbeat period grows with the peers, up to 5 s. Timers share 8 instants a second. | The period alone: 0.06 to 0.10 cores. With shared timers: 0.05 to 0.06. |

The 8-minute stall needed a harsh setting: 50,000 rows for each partition, so that heavy queries took 256 cold JVMs, ten on each machine.

## Options not taken

- **Session resumption instead of BoringSSL.** Each JVM has its own ticket key, so the first link to each peer would still need a full handshake.
- **Opening all links in advance** makes the connections quadratic whatever the queries are.
- **A longer link timeout** would have hidden both the handshakes and the backoff, and delayed every real failure.
- **The cluster's size in the plan cache key** would plan every statement again when a worker joins, and a small query on a large cluster still uses few workers.
- **Closing idle links everywhere.** The next wide query would pay the handshakes again, and a cluster of 200 keeps its 19,900 links for 2 to 3% of a core on each worker.
- **Load reports from workers.** Each coordinator balances only its own attempts. With 8 coordinators that leaves about 12% of the workers' time idle at 6 queries in flight for each worker,
  and 6% at 20. A report would be 25 ms old for queries of 2 ms, so I did not build it.

## Wrong guesses and harness errors

- `bench stall` lost 12% of its live instances on 200 workers. Its `LIMIT` had been pushed into the last parallel stage, which ended whenever buffers were large. A join in the final stage now blocks that.
- 400 queries failed in the first run because the client shared a machine with workers, and its 4.8 GB of results congested their links.
- When 500 clients connected to a cold coordinator, some handshakes timed out. I blamed the JDK's TLS again, but with BoringSSL on the client ports it happened as often, and a query cost no less CPU.
  The load generator's 500 threads ran on the same machine and probably starved the coordinator. The client ports use the JDK, whose state is within the heap.
- For the failures under ZGC I first suspected a lock held by a starved idle-priority thread. A watcher showed that no network thread had been off its core for 2.5 s.
- I expected the hot tenant to be the obstacle at 200 workers. Light throughput met its target in the first run that had windows chosen by load.
- 2,400 clients on 1,000 cold workers got 7,000 queries/s after 70 s. The backlog spread the hot tenants to all workers, whose 1,000 compilers then shared 200 cores. Two minutes later the cluster served 75,000.

## Light throughput, every run

All have 20 clients for each worker, except the first of each size, which has 6.

| Build | 8 workers, queries/s for each | 200 workers, queries/s for each |
|---|---|---|
| With G1 | 483 | 355, then 394 |
| With ZGC | 326 to 592 on 8 machines; 407 on average | |
| With less inlining | 536 and 433 | 323; a machine was lost during the run, and heavy queries had just used the caches |
| Final | 250 to 437 on 8 machines; 355 on average | 380 |

The ratio is 107% on the final build, 67% in the disturbed run, and 97% against the mean of all 18 runs with 20 clients for each worker.
I did not determine whether the fall of the 8-worker mean comes from the hosts or from the code.

## Light queries of a fifth of a core-second on 200 workers

Sixteen machines of 8 cores ran 200 workers of one thread and 1.9 GB, and the coordinator's machine one more. Eighty clients ran the large-tenant workload with 64 partitions.

| Run of 30 s | Queries/s | p50, ms | p99, ms |
|---|---|---|---|
| The first four, on cold workers | 2, 26, 125, 268 | | 29,400 to 1,690 |
| The next five | 340 to 374 | 158 to 165 | 1,230 to 1,040 |
| Beside two heavy queries, which got 9 cores each | 364 | 156 | 1,240 |

The aim of 1 s is missed. `company_value` is 4% of the mix, and its mean was 940 ms; without it, only `funnel` and `session_depth` have a p99 above 1 s.
In an earlier build's run the machines were 80% busy, of which the workers were 49%; I take the rest for the tunnel. Each machine sent 126 MB/s through it and 134 MB/s over loopback.
That is 12 MB for each query, which a network of 10 Gbit/s would carry for 100 queries a second on each machine. A worker of 32 cores could compute 180, so it needs 25 Gbit/s.

A wrong lead: all 14 queries once had the same maximum of 3.3 s, which looked like a stall of the cluster. It went away when the first seconds, in which 80 clients connect, were left untimed.

## The tail of wide light queries was a matter of priority

After [the work on the cost of stages](multistage-cost.md) the same cluster served 480 queries/s beside two heavy queries, at 0.14 core-seconds, 198 messages and 5.8 MB for each query.
The p99 only fell to 1,150 ms, while the machines were a quarter idle. The three costliest statements use 0.3 to 0.5 s in total, which is a background level.
Such a query needs all its workers, and one of them nearly always has foreground work.

I compared three rules on 25 workers with 10 clients and two heavy queries, in three warm runs of 25 s each:

| Priority follows | Queries/s | p99, ms |
|---|---|---|
| The total CPU time, predicted and measured | 51, 48, 50 | 1,344, 1,368, 1,307 |
| The predicted time of one worker, then the measured total | 66, 50, 69 | 949, 1,146, 915 |
| Each worker's own time, until the total reaches 1 s | 64, 57, 67 | 912, 889, 785 |

The last rule is in use. It raises the median from 50 to 88 ms, since the cheapest statements now share their levels.
It applies from five workers on, because I did not measure its effect on isolation in smaller clusters.

On 200 workers, commit 5a65a026 then had a p99 of 874, 610 and 777 ms beside two heavy queries, and 621, 526 and 525 ms without them. Fifty answers of the slowdown run equalled DuckDB's.
The mix now costs 0.12 core-seconds a query, which is below the range that the aim names. With only `company_value`, `session_depth`, `funnel` and `top_referrers`, the p99 is 1,540 ms, so the aim is still missed.
Eighty clients at 186 queries/s wait 430 ms on average, and 25 MB for each query cost much of the CPU time. Bytes are extrapolated from two of the sixteen machines.
