# Throughput of the production benchmark

## Problem

With 450 million rows on four workers of 987 MB and 8 cores, arrivals and two heavy clients, the cluster served about 1,150 light queries a second with reuse off, and a fifth less with it on. The goal is 2,150.

All figures are of that scale, on a virtual machine whose other 22 cores were busy. Intervals of 2.5 s of one build ranged from 900 to 1,750 a second, so options were switched inside the running processes, 6 to 9 times each in alternating order, and
each query was weighted by its statement and its scanned rows. The standard error of such a mean is still 4 to 5%. JVM options and cache constants were compared between the four workers of one run, whose pauses otherwise differ by under 10%.

## Profile and roofline

| Cores, reuse off, before any change | Light queries alone | With arrivals and heavy clients |
|---|---|---|
| Light queries a second | 1,670 | 1,070 |
| Compute threads, for light queries | 4.5 | about 3.0 |
| Heavy queries, with their reads and spills | | about 1.2 |
| Disk threads | 0.7 | 0.7 |
| Coordinator, control and network threads | 1.4 | 1.0 |
| Collector, and idle cores | 0.2, 0.55 | 0.5, 0.55 |
| Fill, merges and extracts | 0.1 | 0.5 |
| Compilers, 1 to 3 minutes after the start | 0.6 | 0.5 |

Heavy queries use 5.9 cores alone, and a third more CPU time beside light ones, so a seventh of their rate costs 1.1 cores. Arrivals need about 0.2. A light query takes 2.7 ms in the compute threads and 0.8 ms in messages.
Without any read, collection, compilation or idle core, that allows 1,900 a second. **So the goal also needs cheaper operators.** The three divided tenants take 62% of their time.

## Changes

| Cause | Change | Its own effect |
|---|---|---|
| A large query built part of its state at each of five levels, and alternated with 20 others each millisecond | It starts at its predicted level | 1,185 against 1,140 a second; p50 3.3 ms instead of 4.1, p99 0.43 s instead of 0.29 |
| | Turns of 2 to 8 ms while no smaller query waits | Alone nothing: 1,127. With the row above 1,253, and 10% more work for each CPU second. Two other series of a similar combination gave 12 and 14% |
| The first disk hit of a column in any new group restarted the fill, which checks every record of every bucket. Merges make such groups all the time | Columns that are hot already start no pass | The fill took 0.14 to 0.27 cores and a sixth of the allocation; afterwards under 0.01 cores |
| The first arriving file adds its partition column. Each shard then parsed all footers of the table to find only NULLs | A group remembers the columns of its first schema | Parsing took 1.2 to 1.4% of the CPU time for over a minute, and its objects were a third of those that a full collection marked. Now 12 reads of footers remain |
| The survivor spaces overflowed at nearly every collection, so running queries were promoted | A young generation of a quarter of the heap instead of 3/16, survivor spaces of a fifth of that, promotion at the second collection | With 260 MB, pauses of 5.9% of the time instead of 7.2% |
| A full collection left up to 5% of the old generation as filler | `MarkSweepDeadRatio=0` | 515 MB afterwards instead of 538 to 555, together with a change of the state cache |
| Every 32 s, merged arrivals left their self-contained form, which restores all tenants' dictionaries | They stay up to a 1,024th of the pool in rows, instead of a 2,048th | Measured for a 512th: merges 19 ms a second on a worker instead of 34, translations 25 instead of 21, the collector 63 instead of 74. That could fill a pool with wide rows, so I took the step between, which was not timed |
| The floor of heavy queries was 13.8% of the threads' time, and they need more CPU time beside light ones | A sixth | See below. By calculation it costs light queries 3 to 4%, which was not timed |

## Result

**The goal is missed.** These are single runs of one cluster with warm JVMs, on filled disk tiers that earlier runs had used. The builds also have a top-N that exchanges only candidates, and a new admission of states, which gives most of the gain with reuse on.
The passes that [erase deleted values](dictionary-erasure.md) were disabled in them, because each run deletes its arrivals and would have slowed the next.

| With arrivals and two heavy clients | Light queries a second | p99 | Heavy queries ended | A minute | Of their rate alone |
|---|---|---|---|---|---|
| Reuse on, 270 s; other programs took about 1.5 of the cores at first | 1,835; about 1,970 after the first minute | 0.25 s | 10 | 2.2 | 16% by the count, 15% by their durations |
| Reuse off, 90 s | 1,663 | 0.35 s | 4 | 2.7 | 20% |
| Two heavy clients alone, 120 s | | | 27 | 13.5 | |
| A floor of a seventh, reuse off, 390 s; other programs took about 2 cores, also from the heavy queries alone | 1,033 | 0.49 s | 10 | 1.5 | 14.7% by the count, 14.3% by their durations |

The last run had no wrong answer among 25 sampled ones; the others checked none. The floor bounds the threads' time, not the rate. It suffices because two heavy queries alone use only about half of those threads.

| Reuse on, without arrivals | Light queries a second, with the time to finish the backlog |
|---|---|
| 32 clients, right after the arrivals were deleted | 1,995 |
| 512 clients | 2,144; p99 2.4 s |
| 4,000 clients | 2,225, and at least 2,404 in each 5 s; p99 15 s |
| Open loop of 12,000 a second for 10 s | 2,425 |
| 32 clients right afterwards | 2,477; p99 0.21 s in the first 5 s |

So 512 and 4,000 clients kept 87 and 90% of the highest rate, and the first run with 32 clients had 81% of it. A test suite shared the clients' two cores at the start of that series.

## Wrong guesses and rejected options

| Option | Result |
|---|---|
| Reading the disk tier on the compute thread, as `RWF_NOWAIT` would allow | 1,079 against 1,136, and 1,107 against 1,140. The hand-over is not the cost, and the disk threads use cores that two compute threads leave |
| Turns of 24 ms | 1,283 against 1,275 |
| Strict arrival order among the tenants of a level | 1,227 against 1,253, and it gives up fairness |
| Binding each worker's compute and disk threads to two cores | 1,260 against 1,313 |
| Kernel time slices of 6 ms for compute threads | 1,270 against 1,313 |
| Normal priority for the exchanges' network thread | 1,217 against 1,313. It then batches less, and takes 0.52 cores instead of 0.33 |
| Background threads that run whatever the number of active threads | 1,416 against 1,275, but the idle cores stayed at 0.35. The gain can then only come from heavy tasks that sit on starved threads and miss their floor. Their rate was not measured |
| Eight collector threads instead of two | Full collections of 111 to 132 ms instead of 154, but 0.55 to 0.65 cores instead of 0.41, and no shorter young ones |
| Holding the 80 MB of free pages that were used last | Pauses of 8.0% instead of 7.2%. Pages are 28% of the surviving bytes, but the old generation lacks the room |
| Promotion at the first collection, without a larger young generation | 6.9% against 7.2% |
| Three times the value for dictionaries in the cache | 8 to 26% fewer restored bytes, which is under 0.2% of the CPU time, and more reads of columns on one of two workers |
| Compiled code that is unloaded at full collections | It is not. The compilers were idle five minutes after the start |
| Threads of idle priority that hold a lock or delay a safepoint | Foreground threads waited for locks for 0.05 cores' worth, and reaching safepoints took 0.6 to 1.1% of the time |

I expected the queries' memory to fall once they ran one after another. It did not: the workers that finish their part first hold it until the busiest one has.

## Next

- `session_depth` and `top_referrers` of divided tenants exchange every session, which is a quarter of the queries' CPU time with reuse on. Whether two shards' dictionaries are disjoint could be checked once for each new entry, and cached.
- A full collection takes 150 to 250 ms, most of it to mark 1.2 to 1.9 million small objects.
- Restored dictionaries are a fifth of the surviving bytes. `count(DISTINCT)` and groups that emit no key need only their sizes, except to translate arrived rows.
- A join key that was stored before another table showed it to be one is still read from Parquet again. After a fill, light queries read 70 MB of source files in their first 40 s, and 23 pages in a later 30 s. The stored values could be given their codes instead.
- Dictionaries are still stored uncompressed and read whole.
