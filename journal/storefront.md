# A sixth schema: paged lists and money

`workloads/storefront` was written and timed before any change. All figures are CPU milliseconds a query with reuse off, over 12 million rows, on three cores of a machine with a load average of 50 to 400. Untouched queries varied by 30%.
The mix took 6.3 ms in commit 0d8e8795, 5.3 before these changes and 10.2 in DuckDB 1.5 on one thread. With one partition for every query, Sluice took 3.4.
About 150 further statements on this schema, `observability` and `families` were timed beside DuckDB, and the worst ratios chose the work.

## What each change gained

Each query had one partition.

| Change | Query | Before | After | DuckDB |
|---|---|---|---|---|
| Nested `numeric` operations without encoding | `product_margins` | 10.1 | 6.1 | 21.9 |
| | A sum of discounted prices | 7.6 | 3.4 | |
| Sums of mixed scales at a fixed scale | `product_margins` | 6.1 | 3.3 | |
| | A sum of discounted prices | 3.4 | 0.88 | |
| | A sum of `greatest` | 2.4 | 0.48 | |
| A page's subqueries for its rows only | `order_list` | 7.6 | 1.47 | 17.8 |
| | A page of customers with two counts | 6.0 | 1.7 | |
| [Block indexes](block-index.md) | `order_list` | 1.47 | 0.50 | |
| Totals as the join's table, and no regrouping after a unique join | `top_customers` | 3.4 | 1.1 | 8.8 |
| One sort word for a window's partition and order | `time_in_status` | 2.9 | 2.0 | |
| | `credit_exhaustion` | 3.8 | 3.2 | |
| Mappings of rows | `traffic_sources` | 3.7 | 0.33 | 6.1 |
| Sliding exact moments | A moving average and deviation of doubles | 95 | 25 | 34 |
| A scan for each grouping set | `CUBE` with a distinct count | 7.7 | 2.8 | 18.2 |
| Labels computed for each day | Groups by the year, `'-'` and the padded month | 4.3 | 0.41 to 0.70 | 6.0 |
| | Groups by `date_trunc('month', t)::text` | 1.9 | 0.50 | |
| Sliding sums of 38 digits | A running share of totals | 3.3 | 2.1 to 2.8 | 6.9 |

Not timed apart: percentile inputs appended by group, dependent keys verified by code, and runtime filters chosen by the selectivity of all keys.

## Decisions

**Mixed scales.** `price * (1 - coalesce(discount, 0))` has a scale in each row, because the literal has none. The value is now summed at the greatest scale in 64 or 128 bits.
A second call takes the greatest scale that a row would have had, and the sum is rounded to it, which drops only zeros. 1,500 seeded statements match PostgreSQL's text.

**Pages.** The rows of the first ranks are selected before the left joins that the order does not read. Ties stay, so a subquery's result may still break them.
Semi-join reduction then restricts each subquery to the page's keys, and the block index finds them. This needed the tenant to be a constant of the subquery, and not a second correlation key.

**Mappings of rows.** A [mapping](query-shapes.md#decisions) needed a dictionary, which a URL with a click identifier lacks. Its host or path still repeats, so a segment gets a code for each row, in 2 bytes, and the strings are not decompressed again.
A first execution gains nothing, and neither does an expression whose results hardly repeat.

**Moments.** Exact sums can be subtracted, so a frame slides instead of merging partial states. Values within nine digits of the first are summed in fixed point.

**Windows that stream by partition code** were rejected before any code. A tenant's segments overlap in time, ties need the full order, and the state of all partitions could not spill.

## Statements that were written afterwards

Forty further statements were timed once all but the last three rows of that table had been built. They took 1.53 ms on average against DuckDB's 7.45, or 4.9 times less. These remain slow:

| Statement | Sluice | DuckDB | Cause |
|---|---|---|---|
| The most frequent of nearly unique URLs | 3.8 | 3.6 | Decompression, hashing, and ties that compare strings |
| `sum(round(amount * 0.029 + 0.30, 2))` and `sum(amount / 1.19)` | 1.5 | 2.3 | A 128-bit division for each row |
| `substr(t::text, 1, 10)` | 2.6 | 4.6 | Each time is formatted |
| `exp`, `ln`, `sqrt` and `power` of 200,000 decimals, an earlier test | 57 to 161 | 13 to 16 | [Exact digits](decimal-functions.md); DuckDB uses doubles |
| A rolling distinct count, an earlier test | 2.1 to 2.8 | 11.7 | About four times the daily count. At this size no method has 8% of the profile. |

## The mixes

Both builds ran with default settings and 3 GB, alternately, three times for 100 bindings of each query, after 12 such passes. One client ran, so large tenants' queries had several partitions. The load average was 40 to 100.
The figures include all changes since 0d8e8795. DuckDB 1.5 ran earlier on one thread, so its ratios are rough. `storefront` had 12 million rows, `error-tracking` 6 and the others 10.

| Mix | 0d8e8795 | Now | Ratio of medians | DuckDB |
|---|---|---|---|---|
| `storefront`, which was tuned | 6.94, 7.04, 7.01 | 2.45, 2.57, 2.30 | 2.9 | 10.1 |
| `helpdesk` | 2.16, 2.44, 2.45 | 1.21, 1.15, 1.14 | 2.1 | 5.2 |
| `billing` | 2.16, 2.34, 2.32 | 2.18, 2.29, 1.92 | 1.1 | 9.6 |
| `web-analytics` | 1.24, 1.11, 0.95 | 0.93, 0.95, 0.74 | 1.2 | 7.1 |
| `error-tracking`, still compiling | 2.74, 2.45, 1.48 | 1.43, 2.03, 1.08 | 1.7 | 33.4 |
| `observability`, after 4 passes and still compiling | 0.67, 0.97, 0.84 | 1.26, 0.77, 0.66 | 1.1 | 10.1 |

**Only two mixes have twice the rate of 0d8e8795, and only the last two have ten times DuckDB's.** With one partition for every query, an earlier build took 1.24 ms for `storefront`, 0.75 for `helpdesk`, 1.17 for `billing` and 0.66 for `web-analytics`.
Plans with several partitions are therefore the next step. `product_margins` takes 9.4 ms in them instead of 3.3, and `deduplicated_usage`, 45% of `billing`, 10.9 instead of about 4.5.

`period_comparison` took 1.1 to 1.4 ms against 0.3 to 0.4 in 0d8e8795, and 0.42 in a build that already had all but the last changes above. A fresh node repeated it. Growing the heap was 19% of its profile, and the rest is unexplained.
`bought_together` was 17% slower than in 0d8e8795. Neither [recurred](fleet.md#mistakes) without the pre-touch thread's time.

## Coverage

`bench fuzz --large` has eight new shapes. About 900 queries matched DuckDB on the builds in between: the shapes' seeds 1 to 152, 1000 to 1079 and 5000 to 5399, 44 more of three new shapes, and 186 of the older kinds from seeds 1000 and 5000 on.
Of 1,500 small queries and 1,500 exact statements, one differed from PostgreSQL, as it did before these changes: in exact seed 760, a conjunct overflows beside a NULL constant.
`SpecializedPathsTest` compares each path with the general one while files change, and checks its counter.

## Mistakes

- Evaluating `numeric` without encoding was expected to suffice. It left 45 ns a row, and the optimizer's rewrite gained more than it had.
- The first fuzz shape for pages ordered by the subquery's value, and never reached the rewrite. The count of its plans showed it.
