# Reuse of partial results

## Problem

A refresh of a 30-day window repeats all but minutes of the previous one's work. The rolling-window workload at 200 million rows reads about 3 million rows a query, at 4 to 9 ns each.

## Choices

Only the last option of each table was built; the others were rejected on paper.

| Where reuse happens | Outcome |
|---|---|
| A cache of whole results | A window that ends at the present never repeats. |
| The planner splits each aggregation into PARTIAL and FINAL steps, and PARTIAL output is cached | Every query pays for two tables, also when nothing repeats. The partial state of a DISTINCT call is a list of values, which loses their dictionary codes. |
| The scan tags its batches with their span, and the aggregation builds states on the side | No second set of operators, but wrong as soon as an operator in between holds rows back, as a spilling join does. |
| The aggregation takes spans out of its scan at run time, and computes their states with operators of their own | No plan changes. Traffic that does not repeat runs the plan's own operators. Each computation repeats the setup: join tables and per-code caches. |

| What a span is | Outcome |
|---|---|
| An hour or a day | A day is 191,000 rows of one tenant and 8 of another, and a day in one time zone is none in the next. |
| An aligned range of a segment's rows | Segments are sorted by time, so it is also a range of time, of a length that fits the tenant. The two edges have 8,192 rows together on average. |

A state has the form in which an aggregation spills: rows of call states, and pairs of a group and a DISTINCT value. Codes of a shared dictionary are stored with the dictionary's id,
so a state does not retain it, and reads with whichever version the query uses.

A merge gives new segments and so new keys. Keeping states across it would need spans in time. Merges are geometric, so each row's states are computed about as often as it is merged.

## Steps

200 million rows, one node on 4 cores, four clients, mean milliseconds of single 8 s runs. Background loads were still running, and the figures without reuse varied by up to a half between runs, so only large differences count.

| Change | Query | Without reuse | Before | After |
|---|---|---|---|---|
| Spans and cores | `country_by_device` | 17 | | 1.7 |
| | `summary` | 61 | | 5.0 |
| | `funnel` | 210 | | 21 |
| | `segment_activity` | 70 | | 16 |
| Merge DISTINCT pairs before call states. All 90 groups existed before the first value, so the bitmaps looked too large and were abandoned for a hash set. Exchanges changed between these runs too. | `daily_active_users` | 48 | 28 | 11 |
| Give a computed string key of DISTINCT pairs a dictionary | `top_referrers` | 28 | 24 | 12 |
| Apply a filter on grouping keys to the states. With 256 search texts, each span evaluated `LIKE` on the whole dictionary again, and reuse was slower than none. | `page_search` | 17 | 30 | 5.8 |

The last case showed that a state that is reused once or twice is a loss. `ReuseBenefit` therefore raises the number of requests from which a fragment's states are computed. It was not timed alone.

States above a join are tiny, but serve one version of the joined table: enough for hundreds of queries between two changes, and useless for one refresh in 30 s. `JoinSplit` adds states by join key
for the first seven queries of a version.

## Failures

- **A hash that collapses.** The fuzzer's first run had 3 mismatches in 500 sequences, all of one `bit_xor`. The first guesses, the accumulator and the packing of states, were wrong.
  A segment's identity includes a hash of its mask of deleted rows, and 0 meant no mask. A replaced file masks a prefix of the segment, and komihash 5.0, as hash4j implements it,
  returns 0 for many such bitmaps: for example for each length from 26,112 to 26,161 set bits. The masked segment thus found the states of the unmasked one.
  Every hash that stands in for content (masks, footers, file tails, descriptors, dictionary checkpoints) is now XXH3. Hash tables compare their keys, and keep komihash.
- **A joined scan without splits** failed with an internal error. The cluster simulator found it, with spans of 64 rows; the fuzzer now has such a table too.

## Results

`bench reuse` found no mismatch in 100,800 sequences with 16 seeds, half on one node and half on two workers of 384 MB.

50 million rows, 4 cores of an 8-core virtual machine, 16 clients, three alternating runs, before `JoinSplit`. Queries a second.

| Workload | Off | On | Ratio of medians | Target |
|---|---|---|---|---|
| Rolling windows, one node | 878, 810, 891 | 3,283, 3,040, 3,557 | 3.7 | 5 |
| Rolling windows, four workers | 625, 698, 708 | 1,391, 1,833, 1,673 | 2.4 | 5 |
| Live for 40 s, one node | 4,953, 4,852, 4,784 | 6,995, 6,784, 7,546 | 1.4 | 2.5 |
| Live for 40 s, four workers | 1,040, 3,181, 2,655 | 3,308, 2,685, 4,381 | 1.2 | 2.5 |
| A new literal in every query, one node | 5,552, 7,061, 8,170, 6,370 | 4,192, 7,081, 8,346, 6,222 | 0.99 | 0.95 |

Warm builds without and with `JoinSplit` then alternated on the rolling windows: 3,108, 3,426 and 3,012 against 3,054, 3,935 and 3,499. Its gain on a changing table was not timed.

With few groups (`hourly_events`, `country_by_device`, `cumulative_revenue`) and one client, the median latency is 0.76 to 0.84 ms at 200 million rows, against 2.4 to 2.8 ms without reuse.
At 20 million rows it is 0.38 ms in the only run that nothing else disturbed. Ten times the rows thus cost 2.0 to 2.2 times as much; the target is 2.

## Roofline and profile

A query cannot cost less than its groups. Over 30 days of the largest tenant (5.7 million rows, one thread of a busy machine), reuse leaves 8,168 rows to scan:

| Query | Groups | Off | On | What remains |
|---|---|---|---|---|
| `daily_active_users` | 31 | 12.4 ms | 1.4 ms | Setting the bits of each day's users |
| `segment_activity` | 8 | 78 ms | 6.4 ms | The join table of 433,000 users, and edges of 254,000 rows |
| `funnel` | 271,000 | 75 ms | 15 ms | Merging the groups |
| `top_referrers` | 4,871 | 20 ms | 9.5 ms | A hash set of the sessions |
| `session_depth` | 714,000 | 56 ms | 27 ms | Merging the groups: eight rows give one |
| `company_value` | 274,000 | 95 ms | 51 ms | Two joins and an aggregation above the states, 32 ms |
| `channel_revenue` | 56 | 20 ms | 25 ms | It reads fewer orders than users, so few spans repay their join table |

The last four are 22% of the queries and about a third of the work without reuse, and gain a factor of 2 at most. They alone bound the ratio near 6. In the profile, `KeyTable` leads with 11% and no other method has 4%.
On the live benchmark the median query reads a few thousand rows, and its fixed cost remains.

Not tried: starting the table as a copy of the core's instead of inserting its groups, DISTINCT states as bitmaps, cached join tables, and states that serve while their segment is on disk.
