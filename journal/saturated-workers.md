# Large tenants on a saturated worker

## Problem

`bench run --workload rolling-windows` with 16 clients and reuse off gave 146 and 210 queries a second, against 301 for the first release (200 million rows, one node on 4 cores, 70 s after a cold start).
Queries that group by `user_id` also had mean latencies far above their CPU time.

## Wrong guess

I expected some tenants or windows to lose their dictionary codes. They do not: hash tables had about 4% of a warm node's profile. The high means had two other causes.
Loads, and then writes to the disk tier (21% of one profile), were still running. And under saturation the longest queries wait for a thread: one `funnel` took 73 ms of CPU and 939 ms in all.

## Cause

Since parallelism [follows idle threads](elastic-parallelism.md), a tenant's query of over 16 million rows got its required partitions even if no thread was free. The first release ran it as one instance.
Such a query also outlasts the 32 ms after which another reader joins, so each of four readers built most of the groups. Nanoseconds of CPU for each scanned row of the largest tenant, from single runs of `EXPLAIN ANALYZE` on a busy machine:

| Plan | `funnel` | `company_value` | `summary` | `segment_activity` | `session_depth` |
|---|---|---|---|---|---|
| One instance, 5.7 million rows | 14 | 15 | 4.5 | 9 | 8 |
| Four partitions, 17 million rows | 20 | 18 | 9 | 13 | 25 |

An interactive query now gets no more partitions than free threads once three quarters of a worker's threads are taken. A longer interval between readers was the other option; it would have kept the exchange, and I did not build it.
The number of workers is unchanged, because it decides where the rows are cached.

## Result

Three warm nodes of 9,800 MB took turns on the same 4 cores of a virtual machine, for three rounds of 15 s:

| Build | Queries/s | p99, s | Maximum, s |
|---|---|---|---|
| First release | 220, 215, 219 | 1.16 to 1.47 | 8.7 to 9.6 |
| Before this change | 189, 207, 194 | 1.14 to 1.31 | 2.3 to 3.5 |
| After it | 213, 212, 214 | 1.01 to 1.06 | 1.8 to 2.1 |

The change gains 8%, and leaves 2% to the first release. Runs of 8 s gave that release anything from 196 to 294 queries a second, which is how the gap first seemed so large.
In the first 45 s after a cold start, two clients got 5.0 queries a second against the first release's 4.3, in one run each.

## What remains

Both builds have the same profile on a warm node:

| Work | Share of the CPU |
|---|---|
| Vector kernels and gathers, mostly decoding columns | 20% |
| Mapping codes to group ids | 13% |
| Scattered updates of counts, sums and extrema | 12% |
| DISTINCT bitmaps | 4% |
| Gathering a join's column | 3% |

Counting 5.7 million rows by 274,000 users takes 7.5 ns a row under load. The same two loops take 2.8 ns alone ([light-mix.md](light-mix.md)), and 1.1 ns with codes as group ids.
Their 4 MB of state exceed a core's 1 MB of L2 cache, so the difference is probably contention for L3; I did not measure that.

## TPC-H

One run had q02, q10 and q15 35 to 60% slower than the first release. Warm and alternating, they are level, and have the same plans. Either build needs dozens of executions to get there.
Median milliseconds of three rounds, at scale factor 5 on one node with 8 cores:

| Build | q02 | q10 | q15 |
|---|---|---|---|
| First release | 14.5, 15.6, 13.1 | 363, 366, 390 | 22.4, 18.1, 18.6 |
| Now | 15.3, 14.5, 14.7 | 374, 381, 380 | 22.4, 18.6, 18.1 |

A fifth of q10's profile copies the customers' strings out of a join table. Loading both ends of each string in an earlier loop (`experiments/string-prefetch`) gained nothing:
348 to 384 ms against 328 to 395 in five alternating rounds.

Another run had q01 at twice its earlier time, at scale factor 10. At scale factor 2 on 4 cores of a shared machine, three warm rounds gave medians of 73, 67 and 63 ms, against the first release's 72, 66 and 57.
