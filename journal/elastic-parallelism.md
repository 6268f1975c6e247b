# Parallelism that follows idle threads

## Problem

One client's queries over 60 to 90 days of the largest tenant ran on one thread up to 16 million rows, and were only level with DuckDB. That threshold existed because a parallel plan took
2.4 times the CPU. It was also fixed before the query started, from an estimate.

All figures are single runs on a virtual machine with 8 AMD EPYC cores and 200 million rows, with the client on the same cores. The machine's speed varied by up to 1.7 times
within an hour, so only large differences mean anything. [docs/performance.md](../docs/performance.md) has the alternating comparison.

## Why a parallel plan costs more

Each reader of one tenant sees most of its groups: eight readers emitted 1.05 million partial groups for 384,000 users. Each then cost 150 to 200 ns to copy, hash and merge, nearly all of it
cache misses. The bound for a group is about 20 ns: 40 bytes written and read twice at 10 GB/s.

## Changes

One node, mean latency and CPU in milliseconds. DuckDB with 8 threads took 110 ms.

| Build | Mix | CPU | `summary` | `top_pages` | `company_value` | `segment_activity` |
|---|---|---|---|---|---|---|
| Before | 63 | 89 | 80 | 70 | 285 | 185 |
| Before, 8 partitions forced | 60 | 213 | 130 | 31 | 167 | 129 |
| Idle threads are taken from 500,000 rows; DISTINCT lists come from bitmaps and are partitioned by value | 28 to 33 | 144 to 162 | 25 | 17 | 134 | 26 |
| A hash exchange within a node keeps codes; lists and sums merge faster | 20 to 24 | 112 to 119 | 20 | 12 | 59 | 23 |

The per-query times of the first two rows, and the mixes of the last two, overlapped background loading on one core.

- **Codes within a node** saved most where a join follows an aggregation: the two joins of `company_value` went from 262 to 53 ms of CPU, because they index codes again.
  Rows are still partitioned by the hash of their value. Partitioning by code would be right only if every producer had the same dictionary, which is not known in advance.
  Dictionaries of over 524,288 entries are decoded, because each consumer would clear an array of that size.
- **Lists by value** replace an exchange of raw rows for DISTINCT with few groups. A bitmap that all readers of a node share would send each value only once. It was not built: it does nothing between nodes,
  and a reader's output would depend on the others'.
- **Several workers.** Four workers of two threads take 32 ms, with 21 ms of CPU on the network threads. A small scan that feeds a broadcast is repeated on each of them, so the join stays on codes.
  The price is one table for each worker: `segment_activity` takes 242 ms of CPU instead of 140.
- **Readers join late.** One instance starts a scan, and admits one more for each idle thread between morsels. Under load a parallel plan thus has one reader. Its gain was not timed by itself.
- **Measured cost.** A statement's CPU time for each estimated row scales its row count. That covers an estimate that is wrong for all executions, and costly expressions.
  It also returns `recent_errors`, which stops early, to one instance: 2.5 to 1.4 ms.

## What went wrong

- **Huge pages.** ZGC's heap has 4 KB pages here, so I expected the misses to be page walks. Shenandoah with transparent huge pages took 155 to 172 ms of CPU against 144 to 162.
- **A cached plan from a one-day execution** repartitioned 14 million rows when the same statement ran on four workers: 235 ms instead of 44. The plan for several scanning workers now assumes as many rows as they imply.
- **Broadcasting an aggregate to a scan** helps when one worker scans. With four, that scan had one split, and the join ran on two threads: 203 to 225 ms instead of 98 to 118.
- **Four plan forms became five plans.** One plan for all topologies would need joins that choose their distribution while they run. Instead the planner takes two worker counts, and equal plans are kept once.
  A query that starts as one instance still cannot take threads that become idle later.

## Result and price

In three alternating runs, one node took 21.6, 20.2 and 21.0 ms against DuckDB's 90.8, 97.3 and 89.7. Four workers took 29.2, 20.0 and 22.4 ms against 86.5, 70.7 and 61.4.

Idle threads are spent on latency, so a lightly loaded node uses more CPU for each query of the default mix:

| Clients | 1 | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|
| CPU per query, ms | 4.7 | 4.0 | 2.8 | 2.4 | 2.1 |
| Queries/s | 469 | 1,456 | 2,206 | 2,678 | 3,057 |
