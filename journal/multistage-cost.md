# Where a multistage query's CPU time goes

## Problem

On 16 cores and four workers, the light mix reached 6.9 times DuckDB's throughput, and 2.6 times with 64 forced partitions. The aims were 10 and 4 times.
One client of the largest tenant waited up to 0.36 of DuckDB's time, and the aim was a third. This entry continues [partitioned-light-queries.md](partitioned-light-queries.md).

Unless a line says otherwise: 200 million rows, four workers of two threads and 32 clients, all on one virtual machine of 8 cores. Such hosts differ by up to 3.7 times, so only figures of one host compare.

## The suspected regression was warm-up

Release 05161f3 had served 8,132 queries/s, and the later build 6,949. I repeated both on 16 idle cores, three times each, with the CPU time of each thread.

| Seconds of load | 05161f3 | Later build | Cores that load, compile or pre-touch |
|---|---|---|---|
| 35 to 44 | 2,396, 5,078, 5,984 | 2,274, 6,977, 4,030 | 2.2 to 8.7 |
| 48 to 57 | 4,399, 6,956, 7,008 | 5,538, 8,463, 4,781 | 1.2 to 4.2 |

Each worker caches the hot tenants and compiles its own code, and neither had ended. The rates follow the last column, not the build. The cores were saturated, and the workers within 10% of each other,
so my guess of idle time behind an overloaded worker was wrong.

## Accounting

Percent of all CPU time of the five processes, before the changes below.

| Part | Default, 2.7 ms | 64 partitions, 5.9 ms | Bound |
|---|---|---|---|
| Scan | 16 | 8 | 0.35 ms of memory traffic; the scan takes 0.43 |
| Expressions | 4 | 2 | |
| Group ids, accumulators and DISTINCT of rows | 40 | 19 | About 0.4 ms: three passes of 0.4 ns a row ([light-mix.md](light-mix.md)) |
| Joins | 11 | 13 | |
| Exchange sinks and sources | | 13 | 0.3 ms together with the next row, at 20 ns for each group or value |
| Final steps and their sorts | | 14 | |
| Coordinator: protocol, plan cache, placement | 5 | 3 | |
| Workers' network threads, in Java | 2 | 7 | |
| Network threads in the kernel | 8 | 10 | 4 and 13 messages at 30 µs |
| Collector | under 1 | 1 | |
| Compiler and loads | 6 | under 1 | |

Inside the operators' shares, 3 to 6% are the interrupts by which network threads preempt compute threads. A query causes 8 context switches, or 25 with partitions.

## Changes

| Change | Its own effect |
|---|---|
| The instances of a node merge their small partial tables and bitmaps on codes. A table with all rows sends counts instead of DISTINCT lists. | Forced: final steps 12.1% to 8.4%, sinks 10.6% to 9.2%. `top_pages` of the largest tenant sends 20,000 groups for each worker instead of for each reader. |
| A completed attempt frees its workers' threads for placement at once. Their ends arrive after the client's next query, which therefore got one thread less. | Not timed by itself |
| Forced partitions give a tenant only the readers of free threads. One idle moment had let a second reader join, which made all groups non-unique and the join tables concurrent. | Hashing of keys 3.6% to 2.2%, with the next row |
| Partial steps use codes as group ids | Group ids 11.2% to 7.8% |
| Hashed join tables are probed in rounds without branches | Per probe, with a fifth of the keys present: 27 to 13 ns at 30,000 rows, 45 to 26 at 250,000. With 2,000 rows and all keys present it lost: 5.6 to 8.2 ns. |
| Consumed vectors are recycled; DISTINCT lists are split by words; dictionary strings are prefetched before they are hashed | Largest tenant: sinks 9.9% to 7.4%. No effect on the forced mix was visible. |
| A worker's load counts each statement's measured cost, and workers without splits are the least loaded of four candidates | Not timed by itself |

The merge needs no wait: an instance that ends early deposits its table, and the last one takes it. That replaced the wait in the sink by which unique keys had been detected.
Tables above 32,768 groups are not merged, because one thread would then merge and emit what all had emitted in parallel.

## Messages

After those changes, the network threads and the wake-ups that they cause took 29% of a forced query, and up to 13% of the cores were idle. Each option below was switched in running processes:
three runs of 9 s on each of three hosts. Single runs vary by 10%, so differences under 4% mean nothing.

| Option | Queries/s | Kept |
|---|---|---|
| None | 1,261 | |
| Under a backlog, the start message of a worker without splits waits for the next message | 1,326, with 15% fewer context switches | Yes |
| The same, and small frames wait up to 1 ms | 1,277; the timers cost what the shared packets save | No |
| An allowance of 2 MB instead of 256 KB, so that streams of up to 512 KB need no grant | 1,351 | Yes, for as many peers as 1/128 of the pool covers |
| Exchange threads at nice 1 instead of 10 | 1,323; the median latency halves, and 3% are idle instead of 7% | No: heavy shuffles would preempt light queries ([isolation.md](isolation.md)) |
| A worker's load counts only its own rows | 1,301 | No |

A small query passes an exchange thread four times, and on saturated cores each waits for a timer tick. A second link for streams of one frame, served by the control threads,
would gain what nice 1 does without its price. It would double the links, and was not built.

## Shards or replicas for a hot tenant

Plans on [shards](../docs/placement.md) keep joins, groups, windows and DISTINCT on the shard key within each worker, through exchanges that stay on the node.
Commit 96bec778 divided hot tenants into up to four shards even where replicas fit. Twelve hosts ran both forms in turn; these are the medians of the ratios.

| Shards, relative to replicas | |
|---|---|
| One client's latency on the largest tenant | 0.67 |
| Light throughput | 0.71 |
| The same with 64 partitions | 0.84 |

A query on four shards sends four times the messages, and emits each group of another key four times. `session_depth` exchanges all of its sessions. Throughput is the product's main figure,
so the next commit removed that rule. The first attempt was worse, at 0.57: under load, replicas put two shards of one query on one worker, whose two dictionaries made it hash every key. That is fixed.

Forced partitions on shards keep only joins and the DISTINCT values of the key local. Groups still cross to all workers, but the final step knows that each comes from one shard, and does not hash it.

## Results

Commit 5a65a026. In each run, 100 sampled answers equalled DuckDB's, or 20 for the largest tenant. DuckDB ran afterwards on the same cores.

| Case | Runs | DuckDB | Aim |
|---|---|---|---|
| Light mix, 8 cores, queries/s | 3,088, 3,204, 3,306 | 313, 325, 311 | 10 times |
| 64 partitions, 8 cores | 1,382, 1,309, 1,434 | The same | 4 times |
| Light mix, 16 cores | 7,524 soon after the start, then 10,704 | 934 | 10 times |
| 64 partitions, 16 cores | 2,508 at their first use, then 4,175 | The same | 4 times |
| Largest tenant, one node of 8 cores, ms | 11.7, 12.0, 11.7 | 88, 76, 83 | A third |
| The same on four workers | 20.5, 24.6, 22.0 | The same | A third |

The throughput aims are reached only by warm workers, and the margin is within the noise: on other occasions DuckDB served 1,047 queries/s on the 16 cores.
Four workers also need over two minutes of load to reach the last row; after one minute, a slightly earlier build took 41 ms.

## Options that lost or were not built

- **Fewer network threads on the coordinator.** With 8, 1 and 2 threads it took 0.21, 0.17 to 0.21 and 0.18 to 0.22 ms a query, and throughput was equal within the noise.
- **Writing to a socket from the compute thread** would save a wake-up for each message, about 2%. It would bypass Netty's TLS and race with its closing of the descriptor.
- **Building a partitioned join's table from the narrower input**, and **bypassing the final table from 1,024 groups** instead of 8,192: `company_value` and `session_depth` took 0 to 4% longer.
- **Codes between nodes.** A receiver needs values to sort and to evaluate expressions, and each worker has its own dictionaries. Counts and unique groups remove most of what codes would have saved.
- **One plan for all topologies.** There is one planner, whose only parameter is the topology. It now runs for up to seven of them, and equal plans are kept once. Planning each on first use would be cheaper
  for statements that never repeat, but would move planning from its budgeted threads to the network threads.
