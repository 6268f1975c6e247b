# Heavy dashboard queries: less hashing, and what remains

## Problem

Each of the four heavy queries should take half the time of the faster of DuckDB and ClickHouse. At 50 million rows on four cores of a loaded machine, in milliseconds:

| Query | DuckDB | ClickHouse | Sluice before | After |
|---|---|---|---|---|
| `heavy_attribution` | 864 | 1,100 | 693 | 413 |
| `heavy_company_usage` | 1,752 | 2,050 | 429 | 339 |
| `heavy_export` | 967 | 1,385 | 486 | 365 |
| `heavy_page_reach` | 4,196 | 2,885 | 1,496 | 933 |

These are the best of three to nine runs, not taken alternately, at a load of 34 to 57 on 32 cores. "After" includes other changes to scans and accumulators. Here the client only steps through the export's rows.
The first profiles put 53% of `heavy_attribution` and 38% of `heavy_page_reach` in the partial aggregation, which hashed keys that it would never see again.

## Changes

**Clustered keys.** A scan of all tenants visits one tenant at a time, and each has its own dictionaries. The partial step counts the rows that return to groups of earlier
dictionaries. If they are rare, it emits its groups at each change, and so never hashes. A fixed rule would be wrong for a key such as `country`, which all tenants share.
The same rule, by 65,536 new groups, covers sorted input; an earlier attempt at that alone had shown no gain ([tpch.md](tpch.md)).

**Dependent keys.** (session, user) has too many combinations for an array, but the session determines the user. The table looks up the session's code and verifies the user.
I first tried that only when the array of combinations was refused. Small tenants then cleared a million entries each, 4.6% of the profile, so it is now tried first.

Together these two took the partial step from 1,678 to 1,091 ms of CPU in `heavy_attribution`. `heavy_page_reach` has one key, so its gain, 2,358 to 1,095 ms, is the first change's alone.

**Smaller loops**, not timed separately: the keys of `max(text)` for each dictionary code, a branch-free removal of duplicates in sparser tables, and separate passes in the sort of `DISTINCT` lists.
With the reordering above and the probe below, and a larger cap, CPU time went from 2,250 to 1,690 ms and from 4,840 to 3,570 ms.

**Probing.** Nanoseconds for each row of random 64-bit keys in a standalone program, as the best times of two processes:

| Probe | 32,768 keys, mostly hits | 262,144 keys, mostly hits | 1 million new keys | 4 million new keys |
|---|---|---|---|---|
| Prefetch of one slot, then a scalar loop (before) | 12.3 | 29.6 | 50.2 | 65.0 |
| Vector of 8 slots | 9.1 | 41.9 | 50.4 | 58.9 |
| Prefetch of two lines, then 8 slots | 9.0 | 41.5 | 51.8 | 57.8 |
| Vector of 4 slots | 15.1 | 40.7 | 52.6 | 62.6 |
| Prefetch of two lines, then 4 slots (kept) | 8.5 | 20.2 | 45.1 | 52.1 |

**Wrong guess.** I expected the vector probe to be its own prefetch, and committed it after a query became faster for other reasons. Only the standalone program showed that it was slower on hits.

**Short strings as two words.** The aggregation's share of `heavy_zone_latency` fell from 33% to 17%, and the query from 2,170 to 1,620 ms of CPU. Long keys cost 8 more bytes.

[optimizer.md](optimizer.md) has the change to the plan of `heavy_attribution`.

## On 16 cores

[first-release-measurements.md](first-release-measurements.md#heavy-queries) has the figures: 0.65, 0.53, 0.48 and 0.51 of the faster peer, so three queries miss the target. That run was not profiled. The ratios are worse than on four cores
mostly because DuckDB scales better: with 4 times the rows and cores, its `heavy_company_usage` went from 1.75 to 1.37 s, and Sluice's from 0.34 to 0.73 s. The likely cause is the join table of 5 million users, whose rows are copied
under one lock and whose slots are allocated by one thread. Sluice had also run each query only about five times, and its first run of three was the slowest.

## Roofline

`heavy_attribution` reads 132 million rows of 11 bytes, 1.5 GB, and writes and reads 16 million groups of about 60 bytes, 2 GB. At an assumed 50 GB/s for 16 cores that is 70 ms, a tenth of the measured time.
Latency is the tighter bound: each group costs about four dependent cache misses (slot, join slot, key, payload), and a miss outside the L2 cache cost 20 to 40 ns even in batched loops. That is 80 to 160 ms on 16 cores.
The profile on four cores is 36% partial aggregation (17 ns a row, in about ten passes), 29% final aggregation, 15% join, 8% exchange and 6% scan.

| Query | Where the time is, on four cores |
|---|---|
| `heavy_company_usage` | 50% join, of which about a quarter builds the table; 24% partial and 13% final aggregation |
| `heavy_page_reach` | 49% final aggregation of 6.6 million string keys; 19% partial; 14% exchange; 14% collector, which copies the pages that exceed the page pool's limit |
| `heavy_export` | One instance formats all rows, at 0.3 microseconds each, and the client needs longer still |

## Not built

- Radix partitioning before the final aggregation. By the table above it would save about 35 ns a row, and buffering and permuting the rows would cost an estimated 30. It was later [built, and lost](unique-keys.md).
- Row stores for each instance in a shared join build. The rows are now [copied in parallel](hash-join.md), and the serial part turned out to be elsewhere.

## All workloads on 8 cores

Build 5a65a026, one node with 8 threads and 12 GB (20 for `dashboard`), on a virtual machine of its own. Sluice and DuckDB's sorted tables alternated three times. A JDBC client took the median of at least five executions
after 25 s of warm-up, and of at least three for DuckDB. ClickHouse ran once afterwards, and does not accept two of the queries. `bench verify` checked the answers in a separate run. In milliseconds:

| Query | Before, one run | Three runs | DuckDB | ClickHouse | Median / faster peer |
|---|---|---|---|---|---|
| `heavy_attribution` | 731 | 303, 330, 292 | 727 | 1,073 | 0.42 |
| `heavy_company_usage` | 728 | 343, 296, 285 | 1,392 | 1,835 | 0.21 |
| `heavy_export` | 988 | 638, 634, 649 | 1,376 | 1,687 | 0.46 |
| `heavy_page_reach` | 1,360 | 968, 922, 982 | 3,919 | 2,699 | 0.36 |
| `heavy_trace_sizes` | 1,553 | 219, 227, 216 | 812 | 306 | 0.72 |
| `heavy_zone_latency` | 371 | 87, 85, 78 | 812 | | 0.10 |
| `heavy_bounce_rates` | 573 | 171, 190, 180 | 303 | 745 | 0.59 |
| `heavy_site_usage` | 451 | 88, 98, 90 | 282 | 266 | 0.34 |
| `heavy_tag_index` | 658 | 427, 411, 354 | 890 | | 0.46 |
| `heavy_weekly_report` | 1,256 | 614, 636, 531 | 968 | 1,297 | 0.63 |
| `heavy_billing_run` | 480 | 163, 300, 286 | 471 | 1,159 | 0.61 |
| `heavy_duplicate_audit` | 974 | 297, 378, 399 | 543 | 1,260 | 0.69 |
| Geometric mean | | | | | 0.42 |

"Before" had a shorter warm-up, during which the heap was in part still being touched, so it overstates the gain. The gain also includes work on scans, exchanges and the heap.
In `families`, `subquery_quantified` misses its limit of twice DuckDB's time: 24, 30 and 30 ms against 14. Its `> ALL` does a binary search for each row, a third of its profile, where one comparison with the maximum would do.
That is not built. The next worst are `window_values` at 1.72 and `join_cross` at 1.67.

On 16 cores with 200 million rows, one run of the same build took 625, 632, 1,269 and 1,154 ms for the first four queries: only 8 to 19% less than 0.1.0. The first two have as many rows for each core as above,
and take twice as long. That run was not profiled.

The changes are in [unique-keys.md](unique-keys.md), [hash-join.md](hash-join.md), [sort.md](sort.md) and [windows.md](windows.md). Besides those, `unnest` decodes a small dictionary of arrays once and returns codes,
which took `heavy_tag_index` from 754 to 463 ms, and two counts of distinct rows scan twice instead of exchanging copies, which took `aggregate_distinct_rows` from 107 to 73 ms.

| Query above half of the faster peer's time | Profile |
|---|---|
| `heavy_trace_sizes` | 48% final aggregation, 29% partial, 16% exchange. Each trace's text key is copied five times and never read |
| `heavy_duplicate_audit` | 26% exchange, 24% Bloom filter and its hashes, 23% writing and reading the log |
| `heavy_bounce_rates` | 37% join with 2 million UUIDs, at three dependent cache misses a row; 17% final and 14% partial aggregation; 14% exchange |
| `heavy_billing_run` | 37% join, which tests each price period of a meter; 22% partial and 21% final aggregation |
| `heavy_weekly_report` | 47% partial aggregation, mostly copying email addresses into lists; 39% final, which hashes them |

**Roofline.** `heavy_duplicate_audit` moves 20 million rows of 40 bytes five times, 8 GB read and written, or 160 ms if all of it ran at an assumed 50 GB/s: nearly half of its time.
Halving it needs fewer copies, such as an exchange that hands over its builders' buffers and an aggregation that does not emit keys that nobody reads.
`heavy_bounce_rates` has 4.7 million probes with three misses of 20 to 40 ns, 35 to 70 ms on 8 cores, which is what its probe takes. Keys and codes inside the slots would save two of them. Neither is built.

Fifteen other heavy queries on the `web-analytics` tables, written to find cliffs, took 0.84 of DuckDB's time in geometric mean, so the ratios of the tuned queries do not carry over. Seven were slower than DuckDB, two of them by more than 1.3 times:
two distinct counts of wide keys without groups (1.6), and a `ROLLUP` with 10 million groups (3.2), which aggregates its finest set twice. On TPC-H data, a rank over all 15 million orders takes 2.2 to 2.8 times DuckDB's time, for its [serial merge](sort.md#the-merge-is-the-serial-part).
