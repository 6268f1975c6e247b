# The cost of merging reused states

## Problem

`rolling-windows` skipped 98% of its rows and gained a factor of 3.9. Its profile at 40 million rows: finalizing groups 26%, mostly averages that a top-20 then dropped;
inserting the groups of states 17%; `LIKE` 9%; joins 9%; the coordinator and the protocol 10%.

## Steps

CPU milliseconds of the server for a query, with one instance, in alternating blocks of 100 queries on a busy machine.

| Change | Query | Before | After |
|---|---|---|---|
| The top-N's bound filters groups before they are finalized | `top_pages` | 3.99 | 0.81 |
| The largest state bypasses the table | `session_depth` | 3.02 | 1.70 |
| | `funnel` | 2.24 | 1.74 |
| | `top_pages` | 0.81 | 0.76 |

**Top-N.** A rewrite of `avg` into a division above the sort would still read all keys and sums. A heap in the aggregation would be wrong below `HAVING` or a join.
So the aggregation only reads the sort's bound, and emits 128 groups first so that there is one.

**Bypass.** Dense states would clear, add to and scan an array of the dictionary's size in each query. The bypass tests one bit for each group, streams the untouched ones in batches, and needs memory only for the window's edges.
