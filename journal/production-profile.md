# The production benchmark's profile at full scale

## Problem

With 450 million rows on four workers of 987 MB and 8 cores, the mixed phase served about 900 light queries a second, and the goal is 2,050. All earlier profiles were of half that scale or less.

Figures are single runs of 10 to 15 s on one set of filled disk tiers, with reuse off. The machine's other 22 cores were busy, and one build's rate varied by 10 to 20% between intervals.
Shares of the CPU time and byte counts are steadier, so they decided.

## Profile

| Share of the workers' CPU time, before any change | Light queries alone | With arrivals and 2 heavy clients |
|---|---|---|
| Light queries a second | 1,400 | 760 to 830 |
| Compute threads | 75% | 52% |
| Disk threads | 10% | 8% |
| Control and network threads | 7% | 6% |
| Collector | 3% | 11% |
| Merges, deletions, fill and extracts | 2% | 17 to 19% |
| Compiler | 3% | 5% |

The coordinator takes another 0.35 ms for each query, over a third of it in system calls.

**Three tenants take two thirds of the compute time, and they are divided** into 4, 3 and 2 shards. No smaller benchmark divided them, so its profile had no exchanges.

| ns for a scanned row | Tenant 1 | Tenants 2 and 3 | Tenants 4 to 10, undivided |
|---|---|---|---|
| `session_depth` | 17.6 | 19.4 | 6.3 |
| `company_value` | 17.5 | 19.4 | 11.7 |
| `top_referrers` | 10.2 | 10.0 | 7.7 |
| `top_pages` | 7.5 | 8.1 | 4.8 |
| All 14 | 6.8 | 7.4 | 5.8 |

## Roofline

A mean query scans 790,000 rows. At the 1 ns a row of hand-written kernels, with 0.5 ms of messages and protocol and 0.3 ms for 0.6 MB of reads, it would take 1.6 ms.
Heavy queries must get about one core and arrivals need about 0.3, so the limit is about 4,000 a second. The goal allows 3.2 ms, and a query took 4.6.

## Changes

| Cause | Change | Its own effect |
|---|---|---|
| Under load, a divided tenant has one partition on each worker. Its plan still had a partial step, a local exchange and a final step for groups by the shard key, and sent few groups between all pairs of workers | A plan form for one partition on each worker | Relative to tenants 4 to 10, tenant 1's `company_value` went from 1.50 to 1.02 times their cost for a row, and `daily_active_users` from 0.89 to 0.79. `funnel` did not gain |
| Each deleted group scanned the disk tier's index three times, and each deleted dictionary read the header of every record | Count each dictionary's columns, and list each file's dictionaries | 3.0 to 5.6% of the CPU time became 0.6% |
| The first arriving file adds its partition column to the table. The fill then read all older files to store its NULLs | The fill omits a cold column that has only NULLs | Extracts took 2.4 to 4.1%, now 0.5%. Source reads fell from 8 to 12 MB/s to 1.4, which includes the arrivals |
| A shard's rows are scattered in their files, so their row numbers took 4 bytes each | Varint runs | 74 MB of int arrays in a worker, now 16 MB of row numbers. Reads for each light query fell from 0.82 to 0.67 MB |
| One input without the shared dictionary made a merge decode, hash and search all its rows. Every cascade of merges has one | Only that input's values are looked up | See the next row |
| Each merge beyond 131,072 rows restored the dictionaries of all larger tenants, about 200 MB on each worker by calculation | Merged arrivals stay self-contained up to a 2,048th of the pool in rows | Together with the rows above and below: in mixed intervals, I/O threads took 0.22 cores instead of 0.53, and pauses 7.6% of the time instead of 11.9% |
| A restored dictionary had room for new values, but did not know it, and copied itself for the first | It uses its capacity | Those copies were 10% of the bytes that survived young collections |

Light queries alone then read 0.4 MB of source files in 25 s, after 20 MB on each worker at its start. Two further defects appeared:

- Erased records kept their headers, so a restart indexed them again: 3,099 failed checksums in one run. Erasure now replaces the header. Whether this caused the [collapse after a restart](self-contained-arrivals.md#source-reads-despite-filled-disks) is not established; none of six later restarts had one.
- A column that is stored before it is known as a join key is dropped at its first read. That reloaded 236 small segments of `users` once. It remains.

## Result

**The goal is missed.** Warm intervals of 5 s with arrivals and heavy clients had 1,110 to 1,660 light queries a second, and whole runs of 60 to 330 s had 1,180 to 1,330, with a p99 of 0.3 s.
Runs that began with cold JVMs had 670 to 1,040, and one that shared its cores with a test suite had 680. Without arrivals, warm intervals had 1,410 to 1,870.
These builds also have faster aggregation kernels, and none was timed on an idle machine.

| Heavy queries, seconds | `attribution` | `company_usage` | `export` | `page_reach` | A minute |
|---|---|---|---|---|---|
| Alone | 8.0 | 10.1 | 5.1 | 18.2 | 12.0 |
| Mixed, 330 s, on a later build and a busier machine | 57 | 68 | 35 | 94 | 1.5 |

That is 16% by their durations, and 12% by the count, which omits the two that were running at the end. A pair of runs under equal outside load gave 23%. The scheduler's floor is unchanged.

With direct reads and two heavy clients, a cluster that got 4 of its 8 cores served 542 a second and read 0.54 GB/s. Four readers of 64 KB got 1.4 GB/s from that virtual disk.
Beside four heavy clients, 96.9% of one client's queries stayed within 3 times their idle latency, on a busy machine.

## Load

With default settings and without arrivals, after the changes above:

| Load | Light queries a second |
|---|---|
| 32 clients | 1,610; p99 0.22 s |
| 4,000 clients, in intervals of 5 s | 1,609 to 2,207; p99 18 s. With the time to finish the backlog, 1,330 |
| Open loop of 9,000 a second for 12 s, with the time to finish the backlog | 1,866 |
| 32 clients right afterwards | 1,765; p99 0.27 s in the first 5 s |

A run with arrivals and heavy clients had no wrong answer among 30 sampled ones.

## Wrong guesses and rejected options

- **Dictionaries** were the first suspect. Light queries restore 0.07 MB each, for under 1% of the CPU time, so I did not page them. Their garbage came from merges.
- **Soft instead of weak references to free pages.** Pages were 56% of the surviving bytes. Young pauses fell from 4.3 to 3.5% of the time, but 130 MB more stayed live, and full ones rose from 4.6 to 5.1%.
- **Starting a light query at its predicted level,** first come first served within a tenant, and quanta of 4 ms should each reduce the state that is live at once. Their rates were within the noise, in eight intervals of 10 s.
- **A steadier cache,** from a peak of 30 s instead of 5 and an admission threshold that decays an eighth as fast, did not change the full collections for each query beyond the noise. Nor did sizing the stamps of `DISTINCT` by a window's codes.
- **80 MB less cache** gave 20 to 40% fewer full collections for each query, 15 to 45% more bytes read, and the same CPU time, in five alternating pairs.
- **`-XX:-ClassUnloading`.** A quarter of a full collection of 110 ms is logged as class unloading, but it stayed: that phase walks the compiled code.
- **Idle cores.** One core of eight was idle while the compute threads waited 1.8 cores' worth in the kernel's queues. The busy machine may be the cause, since earlier runs on an idle one had none. So may pauses: a divided tenant's query waits for every worker.
- **Not dividing tenants 2 and 3** would save about 0.25 ms for each query, by calculation. It needs other thresholds, which would fit only this benchmark.

## Next

- Groups of divided tenants by another key than the shard's still cost about 0.5 ms of a mean query, in a flat profile of copies and hashes. Sessions never span shards in this data, but nothing proves that to the planner.
- Arrivals triple the full collections, to one in 3 s. Each takes 130 to 160 ms, of which compaction is a small part.
- Only about 290 MB of a worker's 987 hold segments. Dictionaries take 90 to 120 MB, and the queries' recent peak 180 to 260.
- Dictionary entries are still uncompressed.
