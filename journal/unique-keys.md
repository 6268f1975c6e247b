# Aggregations whose keys are nearly unique

Times are medians of at least five runs on a virtual machine with 8 cores (AMD EPYC). The same build varied by about 15% between runs. Some intermediate figures had the heap in huge pages, which is worth [as much again](tpch.md#on-8-cores).

## Problem

The slowest heavy queries group by an order, a trace, a visit or a transaction. Such keys are clustered, so the partial step already completes almost every group. The final step still inserted
each one in a table of millions, at two to four cache misses a row, and merged almost nothing. On these machines anything beyond the 1 MB L2 cache costs as much as main memory.

## Two designs

| Design | Integer keys (TPC-H 13 and 18) | String keys (`heavy_duplicate_audit`) |
|---|---|---|
| Buffer the input, and insert it in the order of its hashes | About 25% less time | Worse: 4,063 against 3,448 ms of CPU in the aggregation |
| Log the input, and insert only keys that may repeat (kept) | Query 18 from 534 to 348 ms; nothing for query 13, whose keys repeat | From 974 to 456 ms |

The first is `experiments/hash-ordering`. It moves the cache misses from the table to the gathering of rows, which cost 9 ns for each row and column even in short runs.

The second, `UniqueKeyBypass`, needs a filter without false negatives for "seen twice": two Bloom filters in one word, at two bytes a key. One filter for all keys had cache misses of its own.
With the hashes logged in 16 buckets, each checked in the L2 cache, the two queries took 269 and 324 ms; the first figure includes a smaller runtime filter.
A sample of one key in 256 tells when keys do repeat, and the log then enters the table. So it does when memory is short, which leaves the aggregation with one way to spill.
The first version did that only while the operator was running, and `MemoryCapTest` found the log still in memory behind a stalled client.

## Lists as partial states

`count(DISTINCT text)` with many groups, and percentiles, exchanged every input row. Both now send one list for each group.

| Query | Before, ms | After | DuckDB |
|---|---|---|---|
| `heavy_weekly_report` | 1,256 | 608 to 722 | 997 |
| `heavy_zone_latency` | 244 | 94 | 991 |
| Several percentiles of 60 million rows in few groups | 1,003 | 595 with one shared list, 367 with a partial step | 672 |

**Wrong guess.** I gave every percentile a partial step. With 100,000 unclustered groups, a query went from 855 to 2,174 ms: each value was appended to a list outside the cache twice.
Passing rows through when lists were short made it 3,012 ms, because the table was judged only at 65,536 groups. It is now judged at 8,192, by the usual reduction of 1.3: a minimum of four values a list abandoned skewed keys too, and took 879 against 487 ms. One integer key with many values gets no partial step, and the query takes 769 ms.
