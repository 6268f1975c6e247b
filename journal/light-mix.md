# The light mix on one node

[fused-aggregation.md](fused-aggregation.md) continues this entry. It measures generated code, and replaces codes as group ids.

## Problem

The mix took 2.1 ms of CPU per query on 16 cores, and the memory bound is 0.35 ms. The profile was flat: group ids 15%, accumulators 20%, scans 24%, joins 12%,
DISTINCT 6%, and protocol, planning and scheduling 7%. The driver and the evaluators' dispatch took under 2%, so generated code would have no interpretation to remove.
It could only fuse passes, and was not built.

Both builds of each row below ran alternately on the same 4 cores of a loaded machine, over the same bindings, on five weeks of the 200 million rows. Unrelated queries
differed by up to 7%, and once by 21%.

## Changes

| Change | Queries that gained | Mix | Kept |
|---|---|---|---|
| Striped totals for up to 64 groups, sums without overflow checks where bounds allow, new keys claimed without branches | `session_depth` -12%, `segment_activity` -11%, `top_pages` -10%, `funnel` -9% | -6% | yes |
| Integers decoded only when read, and in one pass; a bucket that bounds decide is one run; set bits listed 8 at a time | `daily_active_users` -27%, `hourly_events` -19% | -3% | yes |
| Reading one byte of each cache line of the next 8,192 rows, as a prefetch | `summary` -8%, `page_search` +10% | +1% | no |

Wrong guesses:

- **That scans wait for memory latency.** The prefetch gained nothing; by their share of the profile they already read about 7 GB/s.
- **That time slices evict a large query's state from the L2 cache.** With 4, 16 and 64 clients a query took 1.4 to 1.7, 1.4 to 1.6 and 1.4 to 1.5 ms.
- **That loads wait for the addresses of earlier stores.** Loading four group ids before updating their groups changed little, as the next table shows.

## Loops

Nanoseconds per row over skewed ids, best of 200, on one core:

| Loop | 8 groups | 700 | 20,000 | 430,000 |
|---|---|---|---|---|
| Gather an id | 0.40 | 0.41 | 0.43 | 0.89 |
| The same with the Vector API | 0.46 | 0.46 | 0.49 | 0.77 |
| Count | 0.70 | 0.40 | 0.41 | 0.76 |
| Count, four ids loaded first | 0.70 | 0.38 | 0.40 | 0.75 |
| Sum and count, with an overflow check | 1.70 | 1.50 | 1.72 | 3.04 |
| Sum and count | 0.98 | 0.86 | 0.97 | 1.60 |
| Sum of 8 groups under vector masks | 0.48 | | | |
| Set a bit | 0.48 | 1.39 | 0.93 | 0.60 |
| Set a byte | 0.30 | 0.34 | 0.34 | 0.50 |

A grouped query needs a gather and one to three updates for each row, or 1 to 5 ns beside the scan. The mix takes about 4 ns a row. What remains is to drop passes:
codes as group ids would save the gather, an estimated 8% of the mix, at the price of empty groups in every table. That was not built.

A second program, `experiments/group-ids`, measured that on cold state. Nanoseconds per row with dense ids and with codes, as the median of 31 runs on a busy machine:

| Codes | Rows | One count | Three counts |
|---|---|---|---|
| 20,000 | 205,000 | 3.3, 1.2 | 3.5, 2.7 |
| 20,000 | 5.7 million | 1.7, 1.0 | 2.3, 1.9 |
| 430,000 | 205,000 | 5.1, 3.9 | 6.1, 8.5 |
| 430,000 | 5.7 million | 2.8, 1.1 | 5.9, 7.5 |

Codes win with one word of state or a small dictionary, and lose otherwise. Weighted by the queries that qualify, that is an estimated 3% of the mix, so it was again left out.

## Other schemas

The same queries ran on variants of the data with 38 million events.

| Variant | Result |
|---|---|
| UUID tenants and sessions, users as 36-character strings, microsecond times, doubles with all digits | 1.0 ms per query, with the same profile: operators see only codes. |
| Users and sessions from integer sequences | 1.2 ms; `session_depth` took 6.1 ms instead of 1.8. A range below 2^26 had no dictionary, yet one tenant's ids are too sparse in it to index directly. In tables with tenants, columns named like identifiers now get dictionaries from a range of 2^16: 1.7 ms, and the mix 0.84. A limit of 2^20 for all columns missed this case, and would have slowed sums of measures. |
| A billing schema, grouped by day in a time zone and by metric | Every row was hashed, because timestamps have a wide range. Truncation now declares its step, and the code cache divides by it: 2.3 to 1.3 ms. |

## On 16 cores

With these and all other changes of the same day, one node served 7,465, 8,023 and 8,442 queries/s beside DuckDB's 925 to 964. The earlier figures were 7,473 to 7,746 beside 990, on another host.
The gain is thus about 7% in queries and 13% in the ratio, and the ranges overlap. The baseline commit served 1,717 in one run. Ten times DuckDB was not reached.
