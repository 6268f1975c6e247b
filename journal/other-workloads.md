# Three more schemas

The engine had been tuned on files sorted by tenant, with integer keys. `web-analytics` and `billing` were written to differ from that and were used for tuning.
`error-tracking` was measured only afterwards.

Each has 20 million rows. One node and DuckDB's sorted tables ran on the same four cores of a virtual machine, in single runs of 12 s, with reuse of partial results off.
A sample of 200 answers of each run matched DuckDB, as did every query on the largest tenant. Sixteen cores were not measured.

| Workload | Queries/s | DuckDB | Ratio; the aim is 6 | Light queries slower than DuckDB on the largest tenant |
|---|---|---|---|---|
| `web-analytics` | 1,143 | 284 | 4.0 | `campaigns` 1.7 times, `funnel` 1.4, `page_transitions` 1.2, `visit_totals` 1.2 |
| `billing` | 423 | 144 | 2.9 | `revenue_movements` 1.4; `deduplicated_usage` is level |
| `error-tracking` | 578 | 53 | 11 | None |

The six heavy queries took 0.6 to 1.8 times DuckDB's time; [heavy-queries.md](heavy-queries.md#all-workloads-on-8-cores) has later figures.

## Changes

Windows were the largest cost in both tuning workloads. The times are the sum of six requests of the largest tenant, in milliseconds. The second column also includes a new cache
and new rules for parallelism, and the first had partly cold columns.

| Query | First | Sorts and windows keep codes; incremental sums | Partitions grouped by code or hash; words move with their rows | DuckDB |
|---|---|---|---|---|
| `deduplicated_usage` | 2,802 | 943 | 490 | 489 |
| `credit_exhaustion` | 2,112 | 459 | 312 | 428 |
| `page_transitions` | 1,333 | 605 | 357 to 474 | 389 |
| `entry_pages` | 1,034 | 125 | 81 | 171 |

A window needs its partitions only to be adjacent. A code or a hash does that in one word, where a UUID or string takes several passes with a cache miss for each row. Runs that
are merged need one order, so this applies only to a sort that has not spilled.

The last column did not raise `billing`'s throughput, which was 463 queries/s before it.

Wrong guess: `event_log` first took 42 times DuckDB's time, and I suspected that its top-N threshold did not pass the left join. It did; the columns were not yet cached.

## What limits them

| Workload | Profile |
|---|---|
| `billing` | 10% decodes a `numeric(20, 6)` column through a large 128-bit dictionary, and 10% copies partition keys out of the sort, which only compares them. Both are one cache miss for each row, where packed integers and a flag for each partition's start would read memory in sequence. |
| `web-analytics` | Distinct counts of UUIDs, and grouping by two text columns whose codes have too many combinations for an array, and whose strings are then hashed. No method exceeds 4%. |
| Both, cold | Their files mix all tenants and have nearly unique strings. Throughput stays below 1 query/s for the first 18 to 48 s, and reaches its level after 70 to 100 s. Leaving the node idle for 70 s first does not remove that. |

## At 50 million rows

[Keeping queries on codes](aggregation-on-codes.md) removed the first two limits above.

After that, `revenue_movements` still took 1.27 times DuckDB's time on the largest tenant, because it ran on one thread. Files that mix tenants give every tenant the mean estimate: 6,081 rows, where
it scanned 334,469. The measured cost of a statement's rows is shared by all tenants and cannot make that up. Each statement now also remembers the factor for its few underestimated tenants:
431 to 247 ms for eight requests, against DuckDB's 364.

Commit 5a65a026 on new data (seed 2), one node on four cores after 140 s of load, in three runs alternating with DuckDB:

| Workload | Queries/s | DuckDB | Highest p99 | Slowest query |
|---|---|---|---|---|
| `web-analytics` | 931, 1,039, 1,348 | 142, 125, 154 | 332 ms | 1.0 s |
| `billing` | 524, 607, 664 | 72, 76, 77 | 707 ms | 2.7 s |
| `error-tracking` | 649, 612, 724 | 31, 32, 30 | 488 ms | 0.9 s |

The first two still rose from run to run, which we did not investigate. On the tuning data, a build of half an hour earlier gave 9.8 times DuckDB for `web-analytics` and 6.4 for `billing`, so the latter's
margin over 6 is within what hosts and seeds vary. `error-tracking` is no longer held out: its `tag_facets` led to aggregation below `unnest`.

Deduplication and the two window queries still take about two thirds of `billing`. The windows' largest cost is a cache miss for each column of each sorted row.
