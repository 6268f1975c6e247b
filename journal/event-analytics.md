# QUALIFY, ASOF JOIN, funnels and approximate percentiles

## The two words

Both stay identifiers, and the parser prefers that reading. `QUALIFY` needs nothing more: an alias is never followed by an expression, except `t qualify (a)`, which stays a column list.

`FROM trades ASOF JOIN prices USING (symbol, time)` is valid PostgreSQL: an equality join in which `trades` has the alias `asof`.

| Option | Why not |
|---|---|
| Reserve the word | Breaks every statement that uses it. |
| Always an alias | A statement from DuckDB silently returns other rows. |
| Always the keyword | An existing statement silently returns other rows. |
| **By the rest of the statement** | Chosen. It is an alias if `asof.` occurs or `ON` has no inequality, and the keyword if the table's own name qualifies a column. Otherwise both readings are valid, and the statement fails. That refuses only an alias which never qualifies a column. |

## ASOF JOIN

| Design | Assessment |
|---|---|
| The lateral subquery, with the existing [rewrite](as-of-joins.md) | About 2 µs for a row: three joins and two sorts. |
| Sorted chains in the hash join | No sort of the left input, but a new join type in every rewrite, and its own spilled form. Not built. |
| **One sort of the union, and a window that carries the last right row** | Partitioning, spilling, tie-breaking and decorrelation exist. It needs one window function, and one rule that moves filters into the left input. 0.16 µs of CPU time for a row. |

4,965 random statements, with further joins, subqueries, grouping sets and `QUALIFY`, were compared with DuckDB's lateral subquery. Two differed, and there a direct computation and DuckDB's own
`ASOF JOIN` agreed with Sluice. DuckDB 1.5.1's `ASOF JOIN` was no oracle: it differed in 468 of 2,832, and all but one of the six that I read had `IS NOT DISTINCT FROM`.

A small left input still sorts the whole right one, unless a filter restricts the keys. The second design would fix that.

## Funnels

The aggregate is an ordered-set function over the time and a bit mask of the steps, so it spills as `percentile_disc` does, also within one group. Rows of one time are
combined, which makes their order irrelevant. Packing both into one word would halve the state, but nanosecond times or many steps do not fit.

## Percentiles

A t-digest or KLL sketch depends on the order of insertions and merges. A histogram of rounded values does not: rounding is monotonic and counts add up. Rounding the bits of
the double needs no logarithm, keeps small integers exact, and gives a definition that a test can check for equality. The price is a relative error, which is useless for values with a large offset.
The sketch is an aggregate of its own and the fraction is applied afterwards, so several percentiles share one state, and a cached state serves any fraction.

## Measurements

`experiments/event-analytics/compare.py`: 5 million events, two cores of a busy machine, alternating with DuckDB 1.5; ranges of five runs in ms.

| Statement | First version | Change | After it | Final | DuckDB, final run |
|---|---|---|---|---|---|
| `asof_inner` | 616-922 | Carry the matches of a block in one gather, without branches | 526-716 | 476-847 | 760-1,275 |
| `asof_no_key` | 356-418 | The same | 307-390 | 254-332 | 291-320 |
| `asof_left` | 1,733-2,014 | The sort keeps codes across batches of NULLs | 862-1,140 | 719-957 | 1,023-1,249 |
| `asof_self` | 623-746 | The same | 552-624 | 439-694 | 561-630 |
| `funnel` | 1,013-1,181 | Two adjacent words for a row, instead of general rows | 472-772 | 680-783 | 1,766-2,093 |
| `percentile_5000` | 570-656 | Append to a list and combine when it is full, instead of a hash table for each group | 224-298 | 252-313 | 346-380 |
| `percentile_200000` | 815-1,360 | The same | 821-917 | 848-947 | 3,366-5,517 |
| `percentile` | 36-48 | The same; a loss, because one group's table was in the cache | 57-65 | 55-81 | 201-210 |
| `qualify_first`, `_top`, `_lag` | 107-140, 50-112, 312-377 | None: the existing rank filters apply | | 171-238, 59-141, 259-465 | 279-321, 567-989, 491-556 |

The join without a key only ties with DuckDB, because one thread merges and carries.

**Wrong guess.** I took the string gathers in `asof_left` for the long `url` column, and for unavoidable. Most were the four-valued `kind`: the union pads the right
rows with a flat NULL vector, at which the sort decoded the whole column.

## Beside ClickHouse

The same script with ClickHouse 26.7 as a library behind an HTTP adapter, on MergeTree tables and the same two busy cores. Its join without a key got a constant one. Medians of five in ms, Sluice : ClickHouse;
each pair is a run of its own, and the machine's speed varied by a third between runs.

| Statement | Before | Change | After |
|---|---|---|---|
| `percentile` | 69 : 49 (`quantileDD`) | A long list's first half is a direct-mapped table, and a run of one group has its own loop. The table alone gave 56 ms | 23 : 21, 29 : 33, 17 : 23, 16 : 23, 21 : 20, 24 : 30 (`quantileBFloat16`) |
| `asof_no_key` | 454 : 377 | The radix pass moves ascending words a bucket at a time, and the merge gathers NULL flags without calls: 351 : 348. Then NULL flags are stored a word at a time | 304 : 376, 290 : 312 |
| `funnel` | 573 : 652, 658 : 729, 553 : 582, 535 : 489 | Loops without branches load the lists' ends and the sort prefixes first, so that the cache misses overlap | 475 : 680, 466 : 651, 555 : 728 |
| `asof_left` | 1,089 : 984, 758 : 535 | The same NULL flags | 987 : 998, 932 : 862, 902 : 528, 968 : 1,133 |

`asof_left` remains a tie or a loss, by up to 1.7 times. Half of its CPU time is cache misses that sorting the left input causes: 30% gathers six columns, and 20% is `max(url)` on a large dictionary, now in random order. ClickHouse probes a hash table
in the left input's order. Only the sorted chains above would remove that.

**Failed.** 8 and 32 partitions, for sorts that fit in a cache, took 932 and 1,315 ms instead of 739 to 910. Reading the dictionary's offsets in a pass of their own moved `max(url)` from 22% to 18% of the profile, and was not kept.
ClickHouse's `quantileDD` had not finished `percentile_200000` when it was stopped, so the script uses `quantileBFloat16`, which is the same histogram as Sluice's.
