# Keeping light queries on codes

[fused-aggregation.md](fused-aggregation.md) continues this entry. It measures generated code, and replaces codes as group ids.

## Problem

At 50 million rows, a query of `billing` took 12.5 ms of CPU and one of `web-analytics` 7.7 ms, where six times DuckDB needs 7.1 and 4.4.
The dashboard mix took 1.9 ms at 200 million rows. Most of the excess was in a few queries that left the paths on dictionary codes.

## Method

Two nodes, one with commit 61a7ec11, answered the same 200 bindings of each query (600 on the dashboard) on the same four cores of a virtual machine, and their results were compared.
Figures are the server's CPU milliseconds per query, the best of 3 to 5 passes. Untouched queries differed by up to 20%, mostly against the newer node, whose compiler had had less time.
Each comparison also contains other changes of that day; a row names the one that the profile credits.

## Changes

| Change | Query | Before | After |
|---|---|---|---|
| Wide decimals are packed; `max` of those that fit in 64 bits uses one word | `meter_series` | 6.3 | 1.6 |
| | `customer_charges` | 12.4 | 7.6 |
| A small table of periods is matched once for many batches; sums near overflow keep a tight loop | `customer_charges` | 15.1; 10.5 with the change above | 4.6 |
| First rows by aggregation, with selections stored by column | `entry_pages` | 5.8 | 3.4 |
| | `deduplicated_usage` | 78 | 45; 27 once unique keys bypassed the table |
| Hashed and dependent keys stay codes | `visit_totals` | 9.8 | 4.5 |
| `extract` of intervals in a loop | `visit_totals` | 4.5 | 3.1 |
| `DISTINCT` by first-group stamps and a sorted log | `top_pages` of `web-analytics` | 13.8 | 4.3 |
| One bitmap for groups in order | `visitor_series` | 3.8; 3.1 with stamps | 1.6 |
| Functions over a batch's range of codes; `LIKE` searches the bytes before an underscore | `campaigns` | 8.0 | 4.8 |
| A code and a sorted integer share one array; a cast of dates keeps its bounds | `revenue_movements` | 18.3 | 10.6 |
| Codes as group ids | `country_by_device`, `company_value` | 1.6, 6.6 | 1.3, 5.5 |
| `coalesce` keeps a dictionary distinct | `top_referrers` of the dashboard | 2.4 | 1.7 |
| New codes of a narrow range get ids in one pass; `sum` counts no rows | `session_depth` | 4.0 | 3.3 |
| Buckets of sorted times by binary search | `daily_active_users`, `hourly_events` | 1.19, 0.64 | 0.87, 0.61 |

The dashboard mix as a whole gained little: 2.09 to 1.82, 2.05 to 1.80 and, on a quieter host, 1.76 to 1.62 ms. The aim was 1.5.
In that last comparison `daily_active_users`, `hourly_events`, `funnel`, `page_search` and `summary` showed no gain.

## What failed

- **A byte for each code instead of a bit.** In a small program it took 1.0 against 1.9 ns a row. In `summary` it took 0.53 against 0.47 ms. The commit "Set bits for DISTINCT directly again" removes it.
- **First rows by aggregation for up to five columns.** `latest_events` went from 7.2 to 11.4 ms: each column repeats the search, and the rank filter lets the scan run backward. The limit is now three.
- **A branch-free minimum for few groups** took 16 ns a row, because each row waits for the previous store. Visiting the batch from its better end with a branch halved the query.
- **An unbounded table of codes** ran out of memory in a spill test. Its conversion to values cannot spill, so codes now end at a size limit.
- **Trusting the profiler's leaf.** It charged a scalar gather to the vector kernel inlined after it, for 21% of one query. Without inlining, that kernel had 1.4% of the mix.

## Roofline

Nanoseconds per row of small programs on a busy machine, reading codes from memory:

| Pass | Time |
|---|---|
| Copy four-byte codes | 0.2 to 0.3 |
| A vector pass: permute, compare, list rows | 0.05 to 0.26 |
| Copy and gather an id | 0.8 to 1.5 |
| The same without bounds checks, or with vector gathers | no less |
| The same without the copy | 0.2 less |
| Copy and count; copy, sum and count | 0.7 to 1.3; 1.6 to 2.4 |

Each scalar pass thus costs 0.2 to 0.3 ms for the dashboard's 350,000 rows, whatever its instructions. Its queries need one to four, beside 0.35 ms of memory reads and 0.2 ms of fixed cost.
That puts the practical bound near 1.3 ms, not 0.35. In the last profile, aggregation had 45%, scans 22%, joins 15% and the network 7%.

Not built: reading codes in place (an estimated 2%), and sharing one count between `count(*)` and `avg` (1%).

## Searching for cliffs

The mixes no longer showed what another workload would hit, so we timed 55 further statements that dashboards commonly use. Those far above a plain group-by:

| Statement | Cause | Before | After |
|---|---|---|---|
| `count(DISTINCT CASE WHEN ... THEN user_id END)` | `CASE` decoded the codes | 10.7 | 3.1 |
| Days per user | Pairs of many groups and few values were hashed | 15.6 | 9.0 |
| Labels from `CASE` | A serial merge of row lists | 4.7 | 1.9 |
| Day in a named zone; weekday and hour | Computed for each sorted row | 4.0; 3.7 | 0.9; 1.5 |
| Buckets of `extract(epoch ...)` | No runs of 128-bit keys | 6.5 | 4.0 |
| `ROLLUP` with `count(DISTINCT ...)` | Keys now stay codes, but the distinct pairs dominate | 40 | 37 |

These are single queries over 2 million rows of one tenant, in elapsed milliseconds on one thread:

| Statement | Cause | Before | After | DuckDB |
|---|---|---|---|---|
| A filter on unpacked doubles | A generic comparison for each row | 44 | 11 | 14 |
| A filter on wide decimals | The same | 33 | 8 | 45 |
| `id IN (...)` | No use of block bounds | 62 | 6 | 4 |
| Top accounts by id and name | No aggregation below the join; see below | 589 | 84 | 395 |
| The same by name only | The rule required two strings | 623 | 82 | 415 |

The estimator took each table's number of tenants from its footers. For text and UUID tenants that bound grows with the row groups, so a tenant seemed to have
116,000 facts and 100,000 accounts instead of 2 million and 200,000. Our first guess, a fixed cap, changed nothing. All tables of a query now share the least bound.

Still slow: `count(DISTINCT id::text)` (39 ms where a group-by takes 1), and distinct values of a JSON path with a large dictionary, as in `usage_by_property`.
