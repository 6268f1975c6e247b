# Spill

Sizes are the peak on one of three workers with `--memory 256MB`, at 200 million rows.

## One group larger than memory

Percentiles, `mode` and collections spilled each group as one state value, and could not spill a single group. A percentile and a mode over 20 million rows
in two groups failed with 53200.

| Option | Verdict |
|---|---|
| The planner rewrites them to a sort and a window | It depends on an estimate of the largest group, and plans are cached by shape. Not built. |
| Sorted runs inside the accumulator | Accumulators cannot wait for I/O. Not built. |
| Spill the rows, sort them with the ordinary external sort, and stream each group through the function | Built. The query above completes with 96 MB of memory and 570 MB on disk. |

A percentile needs its group's size first. Each spilled list therefore has a header row with its length, which sorts before the group's values.
The finished value joins the other calls' spilled states as `any_value`. In memory the same streaming interface lets a large `mode` or `string_agg` yield.

## Compression

Eight heavy dashboard queries at once filled 5 GB on each worker, and three failed. Spilled `DISTINCT` pairs repeat their key in every row.

| Query | Plain | LZ4 |
|---|---|---|
| `heavy_company_usage` | 2,362 MB | 798 MB |
| `heavy_page_reach` | 2,469 MB | 1,814 MB |
| `heavy_attribution` | 375 MB | 331 MB |
| A window with 90% of its rows in one partition | 1,381 MB | 242 MB |
| CPU time of `heavy_page_reach`, 20 million rows, one node, three runs | 35.4, 30.9, 28.1 s | 37.7, 26.9, 28.7 s |

The CPU cost is below the noise. A file stops trying for 31 blocks after one that shrank by less than a third.

## State that is already being read

A sort that emits, and a join that probes, held their memory for as long as their consumer took. Other queries then spilled with about 1 MB each.

A sort now writes its remaining rows as one run. The driver offers that step also to operators below a blocked one, so a stalled client does not pin the rows.

A join table is evicted only if its query has nothing else to spill, since all remaining left rows must then be spilled too. Instances leave a shared table one by one
and never wait for each other, which keeps the deadlock argument unchanged. One trial, with a probe of 1.2 million right rows beside an aggregation on one 256 MB node:

| | The aggregation | The join |
|---|---|---|
| Evicted | 1.0 s of CPU, no spill | 3.4 s of CPU, spilled |
| Eviction disabled | 1.8 s of CPU, spilled | 3.4 s of CPU |

That is one run on loaded cores, so it shows who spills and little more. Tables that record matched rows are not evicted: their marks would have to be spilled with them.
