# States that pay for their CPU time and memory

## Problem

On an idle machine, the production benchmark lost 21 to 25% to reuse in its first two minutes. Three alternating runs, in light queries a second:

| Phase | Reuse off | Reuse on |
|---|---|---|
| `LIGHT` | 1,266, 1,546, 1,416 | 1,150, 1,056, 903 |
| `MIXED` | 1,202, 1,244, 1,211 | 959, 965, 925 |

A profile and a query log at that scale showed that queries scanned a third of the rows, and took as long: 5.2 ms against 5.0.

| Evidence | Cause |
|---|---|
| States had their maximum of 252 MB on each worker | Any hit in the last minute guaranteed a state its memory, whatever it saved. Queries evicted all segments before any such state. |
| The collector took 13.4% of the CPU time instead of 6.6% | States with a group for each user were computed at their second request, at every level of spans, and were evicted and computed again. |
| `summary` and `daily_active_users` scanned all rows of the three divided tenants | Their first step is `disjoint_partial`, which was no fragment. |
| Tenants of rank 11 to 100 lost 35% | Their states did not repay. Also, one flag for each fragment said whether its columns enter the cache, and the largest tenants set it for all. |
| A whole window's state was computed at about the time when it expired | Its key included the spans of arrivals, which merge every few seconds. |

## Roofline

With reuse off, light and heavy queries together take 54% of the workers' CPU time in the compute threads, and the disk threads 8%. Free scans would gain about 2 times, so the goal of 2.5 needs lower fixed costs too.

## Decisions

| Question | Choice | Alternative, not built unless it says so |
|---|---|---|
| The unit of cost | Aggregated rows, from counted rows, groups and bytes | Measured time includes pauses and the interpreter: a state that a cold JVM computes would claim a large saving for ever. It is also zero in the simulator. |
| Memory | One price. The segment cache reports how often a byte of its next victims is read, and a state must save more. | Built before: 1.25 times the working set. A fixed share is wrong both for a full and for an empty pool. |
| Rates | Counts that decay in 20 s, kept as a logarithm plus the time, so the eviction queue's order never ages | The segments' sketch halves every 2 minutes, so a new window would start far behind. |
| When to compute | Once the requests would have saved the cost, with sizes predicted from the fragment's earlier states | Built before: the second request, or the seventh for a large window. |
| CPU time | A token bucket: about 2% of the threads' time, and half of the savings | A share of the scanned rows would need dozens of refreshes on an idle worker. |
| Merged states | A chain of candidates: without the smallest segments, and then without each size of edge span | Matching any cached subset of the window needs an index of span sets. |
| Computation | In the dense table, whose groups become the state without hashing | Built before: the general table |

## Each step

One worker of 987 MB on 2 cores with 112 million rows, half of the queries on the ten largest tenants, on a busy machine. Single runs, which vary by 10 to 25%, so only the larger differences count.
CPU times are the worker's for a query, with its compiler.

| Step | Measurement | Reuse off | Before | After |
|---|---|---|---|---|
| Price, budget, dense computations, divided tenants | Full scale, `MIXED`: CPU ms in the query log | 5.0 | 5.2 | 3.2 |
| | The collector's share | 6.6% | 13.4% | 10.1% |
| | States on a worker | | 252 MB | 157 MB |
| | One worker: share of computing states | | 7.5% | 3.4% |
| Of that, `disjoint_partial` | The two queries of divided tenants, in µs of a mean query | 334 | 438 | 109 |
| Of that, the rest | Tenants of rank 11 to 100, in the same unit | 662 | 905 | 513 |
| Repayment within a minute; a merged group costs 6 rows, not 4; the limit of a third raises the price | One worker, windows at random times: CPU ms | 1.55, 1.56 | 1.38, 1.48 | 1.34 |
| | The collector's ms | 0.03, 0.07 | 0.12, 0.13 | 0.06 |
| A computation's setup counts; rejections inform the prediction | `helpdesk`, on against off in the first two periods of 12 to 15 s | | 1.14, 1.08 | 1.09, 1.06 |

The full-scale runs before and after had different warm-ups, and the untouched `recent_errors` fell by 10 to 30% between them. Not timed alone: the chain of candidates, the bypass in a partial step, the flag for each key, and not planning windows under 32,768 rows.
Listing segments once for each poll of the precomputation removed a share of 0.8%, by the profile before it.

## Results

| Measurement | Result | Target |
|---|---|---|
| Full scale, `MIXED`, a busy machine, one run each, before the last step and with other gains | 1,700 a second with reuse, and 1,850 in its last 30 s; 1,455 without, and about 1,550 once warm | 2.5 times; no loss |
| The same cluster, `LIGHT`, 25 s each | On 1,927, off 1,856, on 2,104 | No loss |
| A new literal in each query, both settings at once on one node | 1.00 and 1.00 times the CPU time | 1.03 |
| `helpdesk` and `observability` in their first 30 s, in the same way | 1.06 to 1.09, and before the last step 1.05 to 1.12. Queries without a fragment had 0.96 to 1.07 | 1.03 |
| `rolling-windows`, one worker, after 110 s | 1,833 a second against 741 of 0d8e8795; 0.58 against 1.99 ms in the compute threads. Both were still loading other tenants | 5 times |
| `bench reuse`, with kills and schema changes | No difference in 10,300 sequences, 8,200 of them after the last step | 100,000 sequences |

## Wrong guesses

- **The price alone** was expected to shrink the states. One worker still had 221 to 252 MB: bytes from the page cache are cheap, and the cost was the garbage of replacing states. A rare key also passed whenever chance gave it two requests, so the present request no longer counts.
- **Fewer scanned rows mean less time.** For windows at random times, the ten largest tenants scanned 3.7 times fewer rows in the same CPU time.
- **Alternating runs** could not resolve 3% on this machine. Two clients with the same requests and different settings, paired in the query log, resolve about 5%. They hide what states displace.

## Remaining distance

- **Small workloads still lose about 5% at first.** Planning took about 2.4% of `helpdesk`, in code that runs too rarely to stay in the caches. A grouping below a join took 1.2 times as long although it had hits; the likely cause is that a state ignores the join's runtime filter, which the cost model does not know. The budget does not include compilation either.
- **Divided tenants.** `top_pages`, `top_referrers` and `session_depth` send all their groups through an exchange, whatever is cached. That is a third of the queries' CPU time at full scale. The final step would have to cache the merged states, and tell the senders which it has.
- `company_value` is a fifth to a quarter of `rolling-windows`. About 40% of it finishes every company, because the top-N's bound does not pass through `coalesce`.
- Resident columns count a use although states cover their rows, and reused rows lower the weight of all columns. So the price is only right within a small factor.
