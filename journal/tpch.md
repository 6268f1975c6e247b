# TPC-H

Scale factor 10, one node with four threads and 12 GB, warm, on four pinned cores of a shared virtual machine. Sluice's times are the best of three (first) or five (last) runs,
and DuckDB's the best of three on its own tables with four threads. The engines ran one after the other, not alternately, at a load average of 9 to 35 on 32 cores.
The same build varied by up to 50% between runs: query 18 took from 1,206 to 1,823 ms. Every result has the checksum of a run that matched DuckDB.

| Query | First build, ms | Last, ms | DuckDB, ms | Last / DuckDB |
|---|---|---|---|---|
| 1 | 602 | 465 | 302 | 1.54 |
| 2 | 119 | 33 | 52 | 0.63 |
| 3 | 339 | 140 | 291 | 0.48 |
| 4 | 751 | 103 | 282 | 0.37 |
| 5 | 272 | 128 | 359 | 0.36 |
| 6 | 37 | 25 | 137 | 0.18 |
| 7 | 460 | 145 | 362 | 0.40 |
| 8 | 198 | 117 | 315 | 0.37 |
| 9 | 989 | 352 | 1582 | 0.22 |
| 10 | 1160 | 1057 | 617 | 1.71 |
| 11 | 96 | 48 | 98 | 0.49 |
| 12 | 115 | 70 | 340 | 0.21 |
| 13 | 997 | 834 | 982 | 0.85 |
| 14 | 76 | 74 | 310 | 0.24 |
| 15 | 188 | 81 | 188 | 0.43 |
| 16 | 287 | 113 | 393 | 0.29 |
| 17 | 397 | 148 | 327 | 0.45 |
| 18 | 1975 | 1779 | 904 | 1.97 |
| 19 | 58 | 39 | 226 | 0.17 |
| 20 | 684 | 104 | 293 | 0.36 |
| 21 | 2098 | 393 | 830 | 0.47 |
| 22 | 215 | 144 | 188 | 0.77 |
| Geometric mean | 319 | 147 | 323 | 0.46 |

The last column includes the work on scans and aggregation of the same hours.

## Changes

**A plan for one worker.** The first profile of query 4 showed 38 million rows crossing an exchange to probe 570,000: a join that marks right rows could not broadcast, and a runtime filter
cannot cross an exchange. Hash partitioning also leaves each table's keys too sparse for a dense index. On one worker none of that is needed, so a statement with joins has a third
plan in which all instances build and probe one table. By itself: query 4 from 751 to 145 ms, 9 from 989 to 479, 21 from 2,098 to 513, 7 from 460 to 301.
Sending filters between stages would help clusters too, and is not built.

**Semi-join reduction by several keys.** Query 20 aggregated 5.4 million groups to keep 59,000, because neither key alone looked selective. With both: 685 to 141 ms.

**Sparser bitmaps and a faster filter loop.** Query 17 spent 81% of its time in a Bloom filter that passed 535,000 rows for 61,000 matches. Small builds now get a bitmap
of up to 4,096 bits per row, tested in separate passes (`hash-join.md`): 327 to 194 ms.

**No products of dimensions, and speculative runtime filters.** Both came from reading plans (TPC-DS query 22, and query 18 here, whose `HAVING` the estimator cannot judge). Neither was timed by itself.

## What did not help

- Reading the first byte of each string in a pass of its own, to overlap the cache misses of gathering them: query 10 took 1,061 ms against 1,057.
- Flushing a partial aggregation at 16,000 groups when its input is clustered: query 18 took 1,277 ms, inside its noise, and the rule could hurt other inputs. Not kept.

## On 8 cores

Medians of at least five runs on a virtual machine of its own, in milliseconds. The geometric mean was 0.52 of DuckDB's before these changes.

| Query | Before | After | DuckDB | Change |
|---|---|---|---|---|
| 1 | 163 | 98 to 133 | 199 | Sums of up to 8 groups with one vector mask for each group |
| 10 | 509 | 122 to 127 | 382 | [Parallel copies](hash-join.md) gave 335; the rest is eager aggregation, whose threshold now halves for each further string key |
| 18 | 534 | 322 to 336 | 429 | [Unique keys bypass the table](unique-keys.md) |

Query 13 did not improve: 337 ms before, and 328 to 362 after. A third of it is `NOT LIKE` over 15 million comments, and a third the final aggregation of a million unclustered keys.
A search with the Vector API seemed to save 15%, but allocated for each row until it was compiled, and was not kept.

With the heap in huge pages, the mean of one build fell from 0.38 to 0.33. The table's figures have the kernel's default settings.

In [three alternating runs](heavy-queries.md#all-workloads-on-8-cores) of build 5a65a026, the geometric mean was 68 ms against DuckDB's 168, and 0.41 of the faster peer's. ClickHouse was faster than DuckDB only on query 22, and does not accept query 6.
Query 11 is the one that is slower than DuckDB: 30, 21 and 33 ms against 28. It was not tuned. The host took 2 to 4% of the CPU time during these runs; in four earlier ones the query took 24 to 26 ms against 33.
The next worst are queries 22 (0.81), 13 (0.72), 1 (0.71) and 18 (0.67).
