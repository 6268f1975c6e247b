# Window functions

## Problem

Frames of any size must not be quadratic, results must be as exact as those of `GROUP BY`, and a partition may exceed memory.

## Options

| Option | Why not |
|---|---|
| Add and subtract | `min`, `max` and the sketches have no inverse, and every function would need a second implementation |
| A segment tree over the partition | memory in proportion to the partition, with random access, so it cannot stream or spill |
| Two stacks over the aggregation's states (chosen) | |

The first two were not built. Two stacks need only what a parallel aggregation needs: adding rows and merging states. Those states are exact, so the result
does not depend on where the stacks split. The front stack has a state for each row of one block and for each later block, which keeps it small for a frame of millions of rows.

Every function reads through forward cursors and suspends when a row has not arrived, is on disk, or its step has ended. Streaming, spilling and yielding are thus one mechanism.

## Measured

On a shared virtual machine:

- `sum` to the end of the partition and `cume_dist`, over one partition of 10 million rows: 3.6 to 4.3 s with 12 GB, and 17.3 s with three workers of 256 MB, with the same checksum.
- `sum` and `max` over `ROWS 20 PRECEDING`, 2 million rows, one thread: 1,400 ms against DuckDB's 711 ms. Each row moved three single states through calls meant for vectors.
  Frames of up to 64 rows inside one block are now aggregated directly, 256 frames at a time: 1,101 ms against 656 ms. Both times include the sort.

In the first case a third of the profile is the collector copying blocks, which are ordinary arrays and not pooled pages.

## Blocks instead of rows

Frame edges, `lag`, `lead`, `first_value` and the distribution functions now handle a block of rows in one loop, blocks are reused, and values stay dictionary codes. On 8 cores, in milliseconds, with the changes to the [sort](sort.md):

| Query of `families` | Before | After | DuckDB |
|---|---|---|---|
| `window_totals` | 516 | 188 to 225 | 209 |
| `window_range` | 162 | 92 to 107 | 396 |
| `window_frames` | 120 | 80 to 96 | 170 |
| `window_ranking` | 63 | 39 to 44 | 79 |

A share of a partition's total, `x / sum(x) OVER (PARTITION BY k)`, needs no order at all. Over a scan it is now a join with the groups of a second scan: 256 to 54 ms on TPC-H data, where DuckDB takes 121.
