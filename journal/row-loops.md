# The dashboard's row loops

## Problem and method

With reuse off, a light query took about 2.1 ns for an event row of a large tenant, and the [hand-written kernels](fused-aggregation.md) 1.0. The aim was 2.5 times the rate of commit 0d8e8795.

All figures are CPU time without the compilers, with 112 million rows, 12 clients and four cores of an AMD EPYC (Zen 5), at a load average of 40 to 110.
Two nodes ran the same statements alternately, and their answers' checksums were equal. Untouched queries differed by up to 10% in medians of nine rounds.
A new node is 10 to 20% slower for its first two minutes, while it compiles and collapses its heap into huge pages. Later options were therefore switched within one process.

| Rows in the window | Share of the queries | Share of the CPU time |
|---|---|---|
| Under 3,000 | 28% | 7% |
| To 30,000 | 30% | 12% |
| To 200,000 | 23% | 17% |
| More; 900,000 on average | 19% | 65% |

A query's fixed cost is 0.13 ms. With the kernels' 1.0 ns for each row, the mix would take 0.33 ms, or 2.6 times less than 0d8e8795. The aim thus leaves almost no room above them.

## What a loop costs

Nanoseconds for a row in a program of its own, with the codes of users drawn by session:

| Loop | 1,024 slots | 262,144 slots |
|---|---|---|
| Add a constant to a slot | 0.37 | 0.51 |
| The same, with the OR of the updated words | 0.52 | 0.96 |
| Set a bit; with the offset of a group's bitmap | 0.48; 0.74 | 0.60; 0.83 |
| Gather ints: scalar; by vectors | 0.29; 0.42 | 0.42; 0.89 |
| Raise an extremum: with a branch; without | 0.34; 0.70 | 1.32; 0.83 |

A table of 8 MB took 2.6 to 3.1, or over 20 ns for each session. Sums of 8 slots took 0.23 in int lanes and 0.51 in long lanes. Unpacking 15 bits took 0.085, and 0.050 without a slope; from memory, 0.11 and 0.083.

## What each change gained

Milliseconds for a query of 770,000 to 900,000 rows. Changes in one row were not timed apart.

| Change | Query | Before | After |
|---|---|---|---|
| No weight beside extrema; a scalar update instead of a vector test and two gathers | `funnel` | 7.2 | 5.7 |
| Extrema in 32 bits | `funnel` | 6.1 | 5.1 |
| A bitmap of settled minima | The same; and over 8 million rows, where times outgrow 32 bits | 5.1; 60 | 5.2; 45 |
| No offset in the loop that sets bits | `summary`; `daily_active_users` | 1.24; 1.35 | 1.00; 1.18 |
| One pass of stamps, and scalar gathers | `top_referrers` | 2.4 | 2.0 |
| Join columns as bytes, and masked sums in int lanes | `segment_activity` | 2.3 | 2.1 |
| Weights are measured only once the fields are too narrow; no vector test | `country_by_device` | 1.9 | 1.7 |
| The same, and compressing a block from 13% of its rows | `top_pages` | 1.40 | 1.26 |
| A sole count in 32 bits | `company_value` | 4.1 | 4.1: no gain |
| Slots added in place, sums from int codes, short strings copied without branches, `LIKE` that skips to its next candidate | All 14 | 1.42 | 1.38: within the noise |
| A search of the whole dictionary after 1/16 as many rows as entries, not 1/4 | `page_search` on 40,000 rows | 0.64 | 0.54 |
| Dense tables of up to 20 words for a row, not 8; 48 lost, and 16 was kept | `funnel` on 40,000 rows | 0.47 | 0.44 |

Not timed apart: unpacking without a slope, the counts of few slots in byte lanes, the projected capacity of ascending keys, the order words of small numerics, merging the smaller of two partial tables,
and emitting a partial dense table directly. The copy that this last change removes had 14% of a divided tenant's `session_depth`.

Scalar gathers replace those by vectors everywhere. Vectors had been twice as fast on Sapphire Rapids, where this was not measured again. They are microcoded on AMD, and slower still on Intel processors that mitigate Gather Data Sampling.

## The shard key was wrong

On four workers of 2 GB, `segment_activity` took 30 ms and `company_value` 35, against 2.9 and 5.4 on one node. `events` was divided by `session_id`, so each query sent all of the tenant's users to its shards.
A fact table's distinct count is that of one row group, and `user_id` stayed below the required 4,096 at this size, though not with 450 million rows. The count now comes from any table that has the column.
With the key declared, on workers of 1.5 GB, the two queries took 5.7 and 8.4.

With all changes, the mix on four such workers takes 1.05 ms (0.95 to 1.14) instead of 1.64 (1.43 to 1.92), in five alternating runs. Queries by session pay for the other key:
on the four largest tenants, `session_depth` takes 9.0 ms instead of 6.2, and `top_referrers` 5.8 instead of 4.6. Workers with memory enough to divide no tenant were not timed.

## Results

Medians, with the range of five alternating runs, or three for the last row against 0d8e8795. Each pair of columns is one comparison.

| Milliseconds for a query | Before | After | 0d8e8795 | After |
|---|---|---|---|---|
| The mix | 0.67 (0.54 to 0.84) | 0.53 (0.48 to 0.72) | 0.85 (0.74 to 0.89) | 0.55 (0.47 to 0.64) |
| With 64 partitions | 2.69 (2.59 to 2.77) | 2.40 (2.25 to 2.64) | 2.79 (2.24 to 3.10) | 1.96 (1.66 to 2.37) |
| The largest tenant over 65 to 90 days | 15.7 (15.1 to 16.4) | 12.3 (11.4 to 13.2) | 22.4 (21.7 to 29.4) | 12.6 (12.2 to 13.1) |

**That is 1.55, 1.4 and 1.8 times 0d8e8795, and the aims were 2.5, 2 and 2.** DuckDB was not run. `funnel`, `cumulative_revenue` and `recent_errors` take 7 to 15% less than in that commit; `country_by_device` takes 7% more.

| ns for a row of 900,000, fixed cost included | Before | After | Kernel, on another machine |
|---|---|---|---|
| `funnel` | 7.5 | 5.3 | 3.2 |
| `company_value` | 4.9 | 3.8 | 1.7 |
| `session_depth` | 3.1 | 2.9 | 1.8 |
| `segment_activity` | 3.2 | 2.1 | 2.1 |
| `top_pages` | 1.7 | 1.6 | 0.8 |
| All 14, weighted | 2.0 | 1.65 | 1.0 |

## What failed

- **Touching a block's cache lines before unpacking it,** or those of the next block or 16 KB: 2% less to 6% more. Unpacking takes twice as long in the engine as alone, and Java has no prefetch that does not wait.
- **A byte for each DISTINCT code,** for the third time, and now on AMD. Alone it takes half the time of bits; in the engine `summary` took 12% longer.
- **Transparent huge pages for the code cache:** no difference, also for the smallest tenants.
- **Compressing from 10%, 25% or 37% of a block's rows** was level within one process, so the gain of `top_pages` above is probably not from that. 25% was kept.
- **Masking indexes to remove bounds checks,** testing overflow with a branch instead of the OR, and a transposed bitmap gained nothing once the variants ran interleaved.

I had guessed that interleaving a slot's words would cure `funnel`. One array of 8 MB was nearly as slow as four of 2 MB, so the size matters, not the number of lines for each row.

## What remains

| Cost | Share | Next step |
|---|---|---|
| Each query's fixed cost; 0.4 ms on four workers that share four cores | A quarter of the mix | Only the write to the client, 10% of it, exceeds 2% |
| About 0.6 µs for each batch outside its loops | A fifth of a large query | Batches of several blocks, after the overflow proofs that assume 2,048 rows are parameterized |
| A filter writes a list of rows that dense selections never read | 1% | Keep only the bitmap |
| A divided tenant sends each group of another key from each shard, at about 130 ns for a session and 270 for a string | Such queries take 2 to 4 times as long as on one node | For a top-N by a count, exchange thresholds first |
| With 64 partitions, joins repartition the dimension for each query, and DISTINCT lists repeat their key in each partition | Those three queries have half of that mix | Spread a group's values over fewer partitions |

## Coverage

`DenseAggregationTest` reaches every new counter of dense tables, with NULLs, values at the ends of 32 bits, steps back in time and small pools.
`bench fuzz --large` ran 830 aggregations over codes and 240 other queries, on one node and on two workers with 48 MB for a query, without a mismatch. Two `count(DISTINCT)` by several keys failed with 53200; one was repeated before these changes, and failed there too.
It reached each new counter but `dense_widened_words`: no packed column of its table outgrows 32 bits. The largest tenant's times do after 46 days, and those answers equalled 0d8e8795's.

## Larger batches and a floor for extrema

Two nodes ran alternately, as above. [A divided tenant's top-N](top-n-candidates.md) has the changes to exchanges.

**Batches of 8,192 rows** over blocks of 2,048 took 0.660 ms (0.607 to 0.692) for the mix, against 0.680 (0.658 to 0.731), in five runs. I had expected a tenth.
`daily_active_users`, `country_by_device`, `session_depth` and `top_pages` gained 14 to 23%, and `funnel`, `company_value` and `recent_errors` lost 9 to 32%, in three runs each.
The first attempt also never ended, because a page of a hash table has room for only one batch beyond its limit. With four times the buffers for each query and overflow proofs to redo, 3% was not kept.

**A floor for extrema.** In groups of thousands of rows, hardly any row raises a maximum, but each was compared with its slot for about 1 ns. The sums of a batch are now added first, so every slot of the batch has a weight.
The least extremum among the slots with a weight is then a floor, below which a vector pass drops rows. A new group lowers it to the empty word for one batch, so no case is special.
`country_by_device` took 13.5 ms (12.6 to 15.5) instead of 17.2 (13.7 to 18.0) for the largest tenant, and 0.665 (0.56 to 0.71) instead of 0.690 (0.61 to 0.79) for all tenants, in seven runs.
The rarest group sets the floor, so by calculation it drops half of the rows only after some 100,000.

**The failure with 53200 did not recur.** Over 2,000 executions of the fuzzer's `count(DISTINCT)` by several keys all ended, with limits of 20 to 48 MB, one and two workers of 1 to 6 GB, two and four threads, and up to 64 partitions.
Its seeds had not been recorded, and nothing was changed for it.

With these changes and those of the exchanges, at a load average of 60 to 100. Medians of seven alternating runs, or five for the largest tenant:

| Milliseconds for a query | Compared with | Before | After |
|---|---|---|---|
| The mix on one node | 0d8e8795 | 0.92 (0.67 to 0.94) | 0.61 (0.49 to 0.66) |
| The largest tenant over 60 to 90 days | 0d8e8795 | 21.3 (19.5 to 22.0) | 11.6 (9.9 to 13.0) |
| The mix on four workers of 1,900 MB | The build without them | 0.93 (0.72 to 1.01) | 0.89 (0.72 to 1.05) |

**One node is still at 1.5 and 1.8 times that commit.** An earlier series gave 1.44 and 1.72, and three earlier runs on four workers 1.19 against 1.06. DuckDB and 64 partitions were not compared again.
The largest tenant takes about 1.4 ns for a row, against the kernels' 1.0. Unpacking has a sixth of that profile, and no other method over 7%.
