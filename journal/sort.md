# Sort and top-N

Times are from a shared virtual machine, on four pinned cores.

## Problem

Most sorts have under 200 rows or a small `LIMIT`, and must cost microseconds. A few have millions of rows with several keys, and no step may hold a thread for long.

## Design

The planner makes every column a key, so that ties are deterministic. A normalized key of all columns would copy each row a second time, mostly for
columns that never decide. The sorter instead loads one 64-bit word for a range of rows, sorts by it, and returns only the ties to a stack. The stack is also its
state between steps, lets the first rows leave early, and lets a limit skip the later ranges.

Sorting cache-sized runs and merging them was rejected on paper, not measured: 2.6 million rows make 300 runs, or eight comparisons per row.
Arrays have no order-preserving word. Their word is the comparison with a pivot row, which turns the same loop into quicksort.

## Measured

| Case | Result |
|---|---|
| `recent_errors`, largest tenant, seven days | the threshold and the descending scan read 12,091 of 1.3 million rows; 0.38 ms of CPU per query over 600 bindings |
| Top 20 of 21,282 groups by a decimal sum and a string | 0.19 to 0.27 ms |
| `heavy_export`, 1.6 million rows | 0.72 s of CPU in the sort, 0.67 s elapsed for the query without its client. Cache misses in copying and gathering rows outweigh the ordering |
| 100 million rows, three workers of 256 MB, a client that stops reading | 100 MB per worker while sorting, then 8.7 MB for as long as the client waits |

A 128-bit decimal's high word is almost always zero, and so useless as a prefix. The prefix is the value saturated to 64 bits.

## Top-N for each partition

`row_number() <= 3` sorted every row, and exchanged it first in a parallel plan. A sort that keeps k rows for each partition would need its own spill. `RankFilter` only drops rows
that a heap of prefixes proves to be too late, and may stop at any time, so the sort and the window above it are unchanged.

For `slowest_per_service` over 99,775 rows in 60 partitions, 817 rows reach the sort, and the query's CPU time fell from 15.5 ms to 1.7 ms. The comparison
is the same build with the filter written as `rank + 0 <= 3`.
`DISTINCT ON` over 2 million rows, on one thread, went from 499 ms to 130 ms; DuckDB took 247 and 546 ms in those two runs, which shows the noise.

## The merge is the serial part

A window without partitions, or a large ordered result, waits for one instance that merges the runs of all others. For `window_values`, 2 million rows in 8 runs on 8 cores:

| Merger | Its CPU time for each row | Query, ms |
|---|---|---|
| Tree of losers over one word, before the work on windows | Not separated | 457 |
| The same over two words, without branches | 32 ns | 186 |
| With a shortcut for consecutive rows of one run | 40 ns | 205 |
| Segments of all runs, merged in pairs (kept) | 22 ns | 164 |

Removing the branches gained less than expected. On these virtual machines a load appears to wait for the addresses of all earlier stores, and a tree of losers stores to addresses that its comparisons select.
A merge of two segments stores in sequence. DuckDB takes 100 ms, because it also merges and evaluates the window in parallel. Partitioning by ranges would do that, and is not built.
