# Aggregating over codes without group ids

## Problem

The dashboard mix took 4.5 ns for an event row with reuse off, and hand-written kernels without NULLs, overflow checks or exact sums of doubles take 1.0.
At commit 0d8e8795, accumulators had 22% of the profile, scans 21%, group ids 11%, joins 11%, DISTINCT 10% and the division of averages 6%.
Every call made its own scalar pass, after another pass had turned codes into group ids.

All figures are from a virtual machine with Sapphire Rapids at 2.1 GHz, whose other cores were busy. The same loop took up to 1.6 times as long in one run as in another,
so only figures within one row are comparable.

## Generated code or kernels

`experiments/generated-aggregation` has both. The generator uses the ClassFile API to emit one loop for each combination of keys and calls, over interleaved state words.
The kernels are a few fixed loops, one pass for each state word, over blocks that were unpacked to ints. It is a program of its own; the generator was never connected to the engine.

Nanoseconds per row when warm, with the columns in memory, as medians of 601 alternating queries in two runs:

| Shape | Kernels | Generated, on unpacked ints | Generated, in place on bytes and shorts | Generated, in place on bit-packed codes |
|---|---|---|---|---|
| Count by 100,000 users | 1.53, 1.05 | 1.53, 1.07 | 1.36, 1.05 | 2.41, 1.39 |
| Count and sum by 20,000 pages | 1.96, 1.28 | 1.87, 1.14 | 1.63, 1.05 | 3.64, 2.42 |
| Count and two sums by user | 3.07, 3.09 | 2.97, 3.10 | 2.15, 2.23 | 5.32, 5.38 |
| Count and maximum by two keys | 3.33, 2.01 | 3.26, 1.93 | 2.68, 1.55 | 5.97, 3.99 |
| Two words by 6 groups | 3.79, 2.40 | 3.80, 2.00 | 3.02, 1.67 | 6.23, 3.69 |
| Four words by user | 14.8, 10.3 | 9.1, 6.7 | 8.7, 6.6 | 12.8, 9.5 |

CPU nanoseconds per row of the whole process, compilers included, for each 2,000 queries after its start:

| Distinct loops | Kernels | Generated, on bytes and shorts |
|---|---|---|
| 20 | 5.2, 3.8, 4.0, 3.7, 3.8 | 4.1, 3.1, 3.2, 3.0, 3.3 |
| 200 | 5.4, 4.8, 4.6, 4.3, 4.6 | 13.4, 3.9, 3.6, 3.5, 3.7 |
| 2,000 | 6.1, 4.9, 4.3, 4.2, 4.1 | 41.0, 25.6, 12.5, 7.4, 4.5 |

The kernels were chosen.

- Generated loops gain up to 30% only by reading byte-aligned columns in place, which overlaps memory reads with the updates. Storage is now bit-packed, and extracting bits in a scalar loop costs more than unpacking with vectors.
- On unpacked blocks the two are level, because bit fields already reduce most queries to one pass. The exception is four words that exceed the L2 cache, where interleaving probably saves the misses.
- Each generated loop costs about 27 ms of CPU time in interpretation and compilation, as much as 20 queries, on every worker after every restart.
- The kernels can use masked vector sums for few groups, which the comparison omits.

## Design

[Dense tables](../docs/aggregation.md#dense-tables) describes it. The choices behind it:

- **The table stands before the general operator, and its only way out is a flush to states.** Changing dictionaries, overflow and memory pressure all take that one path, and the table needs no hashing or spilling.
- **Fields are bounded by the fullest slot, not by all rows.** The update loop ORs the words that it writes, at no measurable cost. A count, a filtered count and a sum by session then share one word, where a bound by 2 million rows needs two.
- **Increments are computed by vector passes.** One scalar loop `words[slot] += increment` then serves all calls, filters and NULLs. With the vector pass it took 1.1 to 1.5 ns a row; multiplying inside the scalar loop took 1.1 to 1.7.
- **Packed doubles are summed as two integers.** The exact sum formerly needed a division and a split into two 51-bit parts for each row. `DecimalFractions` has the identity.

It replaces the use of codes as group ids, with its filter of empty groups.

## What each change gained

One node on three cores served five weeks of the 200 million rows, with reuse off. Figures are CPU milliseconds per query from single runs of 1,000 bindings,
before and after the change. Untouched queries differed by up to 20%. Where a row has two changes, they were not timed apart.

| Change | Query | Before | After |
|---|---|---|---|
| Dense tables | `session_depth` | 3.9 | 3.1; 2.0 with predicates as int codes and arrays of 8 MB instead of 4 |
| | `segment_activity` | 4.7 | 3.8 to 4.0 |
| | `company_value` | 5.5 | 4.2 to 5.0 |
| | `country_by_device`, `funnel`, `top_pages` | 1.3, 4.3, 3.0 | 1.3, 4.1, 2.8: no gain |
| Averages divided in 128 bits | `top_pages` | 2.8 | 1.6 |
| Packed doubles as two integer sums | `summary` | 2.3 | 1.5 |
| `LIKE` over all strings of a batch, and over whole dictionaries sooner | `page_search` | 1.8 | 1.3 |
| Bucket ends searched from an estimate; three concurrent pairs | `hourly_events` | 0.79, 0.68, 0.61 | 0.75, 0.63, 0.56 |
| Probes with int codes, with cached join tables | `segment_activity` | 3.0 | 2.0 |
| Filtered extrema tested by vector gathers | Their share of `funnel` | 30% | 19% |

These ran in parallel plans on the largest tenant of 40 million rows, twice each, concurrently with commit 0d8e8795. The checksums were equal.

| Statement | Main cause | 0d8e8795 | After |
|---|---|---|---|
| `sum(coalesce(amount, 0))` | `DefaultValueSums` | 28, 25 | 7, 7 |
| `sum(CASE ... THEN amount ELSE 0 END)` by day | The same | 29, 23 | 5.5, 6.5 |
| `sum(coalesce(amount, 0) * 2 + 1)` | Numerics in 128 bits | 57, 65 | 33, 37 |
| Top users by `round(avg(amount), 2)` | The same | 38, 40 | 25, 21 |
| An average and a sum of doubles by day | Stored sums of blocks | 23, 20 | 9.3, 7.5 |
| A count and two sums by day and event | Dense tables | 72, 64 | 36, 39 |
| A percentile by day | Vector partitioning | 109, 103 | 90, 96 |
| A sum of computed doubles by country | Lost its codes as group ids | 40, 39 | 45, 42 |
| First and last time by a key that is 70% NULL | A branch-free maximum | 22, 25 | 35, 39 |

The maximum now branches in large groups, and the percentiles' lists are pooled, because allocating and collecting them had 45% of that profile. Neither was timed afterwards.
Of the four heavy queries, `heavy_company_usage` gained 20%, and the others were level within their noise.

The mix, with bit-packed columns, cached join tables and the top-N's filter of groups as well, took 1.76, 1.53 and 1.65 ms where 0d8e8795 took 2.65, 2.57 and 2.61 at the same time on the same cores.
That is 1.5 to 1.7 times, and the aim was 2.5. Scaled to the 4.5 ns, a row takes about 2.8, against the kernels' 1.0.
In one further run of each query, `funnel`, `country_by_device` and `daily_active_users` were level, and `hourly_events`, `top_referrers`, `cumulative_revenue` and `recent_errors` took 1.2 to 1.7 times as long. All four had been faster before columns were bit-packed; the cause was not profiled.
The mixes of `billing`, `web-analytics`, `observability` and `error-tracking` at 10 million rows gained nothing from dense tables and numerics (0.9 to 1.1 times), and were not timed again.
No method has 5% of their profiles; they spend their time in windows, sorts, strings and DISTINCT.

## What remains

| Share of the mix | Next step |
|---|---|
| Unpacking, 19% | Unpack and update 256 rows at a time, so that the hardware prefetcher runs during the updates. In the experiment that closed up to 20% against reading in place, in three of six shapes. It needs dictionary codes that are read on demand. |
| Updates of dense tables, 13% | Interleave the words of tables beyond the L2 cache. Omit the weight if all calls are extrema. Stripe 9 to 64 skewed slots. |
| Bits of DISTINCT, 10% | Nothing that was tried is faster. |
| About 0.2 ms for each query, and 0.1 ms for its batches | Let a sorted time column yield its buckets without batches. |

A dense table's arrays have at most 1/512 of the pool each, so a small worker flushes the tables of large tenants. Dependent and hashed keys do not use bit fields yet.

## Coverage

`sluice.partition_count` always forces two steps, and so does the small `--rows-per-partition` of the large fuzz runs. A first run of 200 queries thus never emitted results from a dense table, which is what every light query does.
The path counters showed that. With `--rows-per-partition 10000000` and 32 MB for a query, 530 queries reached it 189 times, and each cause of a flush, without a mismatch.
No run of the large mode reused a row, even with each query repeated five times, so only `DenseAggregationTest` is known to merge cached states into a dense table.

## What failed

- **A byte for each DISTINCT code,** for the second time. On independent skewed codes it took 0.5 ns against 1.4 for bits. In the engine it took 1.9 against 1.5: the thousand users that are active at a time touch more cache lines than L1 has, and stores that miss are slow.
  `DistinctLoops` now draws sessions, and shows it:

  | Codes | Bits | Bytes | A branch on the bit | Gather, then set the new bits; ints and longs |
  |---|---|---|---|---|
  | 5,000 | 0.9 | 0.5 | 1.8 | 0.9 to 1.0; 1.1 to 1.2 |
  | 50,000 | 1.4 to 1.5 | 0.9 to 1.0 | 3.0 | 1.0; 1.2 to 1.3 |
  | 430,000 | 1.0 to 1.2 | 1.3 to 1.4 | 2.9 | 1.0; 1.1 |

  DISTINCT therefore keeps its bitmaps and stamps in the general operator. Without keys or by time bucket it has no pass for group ids anyway, and elsewhere that pass is now a vector gather.
- **Batches of 4,096 rows.** A batch costs about 0.5 µs outside its loops, which suggested 7 to 10%. Six pairs of runs gave -4 to +7%, and several overflow proofs assume 2,048.
- **Sparse products of keys.** By issue and hour, widening and scanning the table took 1.5 ms of a query of 8. Several keys now get a quarter of the slots for each row.
- **A call without arguments is not always `count(*)`.** The first version took `mode() WITHIN GROUP` for it. The simulated clusters found that, and the seeded test now mixes in calls that do not qualify.

Wrong guesses:

- That loads wait for the addresses of earlier stores. Loading four or eight slots first gained nothing.
- That vector gathers do not pay, as an AMD processor had shown. Here they take 0.3 ns a row against 0.6. They may lose on Intel processors before Sapphire Rapids that mitigate Gather Data Sampling; none was available.
