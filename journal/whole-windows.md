# States of whole windows, joins and outer aggregations

All figures are single runs on 2 cores of a machine with a load of 30 to 90, at 112 million rows. They locate costs; no change could be timed alone to better than about 30%.

## Problem

With arrivals and a worker of 1 GB, reuse skipped 80% of the rows and gave 1,876 queries a second against 1,755. On `rolling-windows` half of the time went to three queries with a group for each user or session.

| Evidence | Cause |
|---|---|
| Merging touched groups took 13% of the CPU time | The spans outside the core had up to an eighth of the rows, and touched a third of the users. |
| `segment_activity` scanned half of its rows | Each version of `users`, one every 10 s, switched from the facts' states to joined ones, which were computed from rows. |
| No table of `users` was ever cached | A table saves a tenth of a row for each byte, so it lost every eviction to states, and each version began without hits. The join of states also built a second table. |
| Computing states took 10%, and they had 45 MB | A sixteenth of the pool, for a working set of over 250 MB |
| `funnel` and `session_depth` streamed 150,000 and 400,000 groups | Nothing cached the aggregation above. |
| `event_time >= now() - interval` was never reused | On a column without a time zone, the comparison stays in the scan's filter, with `now()` in the key. The benchmarks use literals, and so never showed it. |

## Decisions

| Question | Choice | Alternative, not built unless it says so |
|---|---|---|
| The edges | A state of all spans above the core, after seven requests if the core is large. It may be computed from states and rows. | Only such states: a window that slides by a span each time would have none. |
| Joins | Both levels in one plan. A joined state is derived from the facts' states at the cost of the join that the query runs anyway. | Built first: one level for each query, chosen by a count. It scanned every window that did not recur. |
| The share of memory | 1.25 times the bytes with a hit in the last minute, up to a third | A fixed third would keep the states of closed dashboards for ever. |
| Admission | Requests for a state that cannot be stored count only since a quarter of the cache was last evicted | Counts without decay computed each evicted state again at its second request. |
| Repayment | A fragment's deficit counts rows: twice the input of a computation, against the rows that a hit saves after four for each merged group | Built first: three hits for each computation, whatever their sizes. At full scale, windows at random times lost 6 to 26% in their first half minute. |
| Outer aggregations | Subtract the touched groups from the cached state over all groups | A state for each batch of groups: the active users are in every batch. |
| Moving times | Cut spans at each operand, and key them by their side | Rewriting to a union of windows multiplies the scans, and cannot express a conversion near a transition. |
| `count(DISTINCT)` by day | Skip batches whose range of days no other input has | Bitmaps for each group: 30 days of 240,000 codes take 900 KB, as much as the pairs. |

A sum's count is exact only for averages, so the subtraction compiles each sum as an average, which has the same state. It gives up if a sum needs a carry.

**A wrong guess.** A cached join table seemed to depend only on its right input. Its index also keeps the positions of the left keys, and sharing it failed 615 queries in the first run. They are in the key again.

**Another.** Dense tables seemed to refuse states for their values. They had no estimate: states arrive before the scan has given one.

## Results

CPU milliseconds are those of the worker for a query, without its compiler threads. The first two rows have half of the queries on the ten largest tenants, as a worker has at full scale.

| Measurement | Result | Target |
|---|---|---|
| Arrivals, one heavy client, a worker of 1 GB; before the last two changes | 1,254 queries a second with reuse, 886 without | 2.5 times |
| The same worker, windows at random times, from no states | Off: 1.31 to 1.42 ms. On, in steps of 5 s: 2.13, 1.47, 1.53, 1.35, and then 0.88 to 1.14 | No loss |
| `rolling-windows`, 40 million rows, one node | 0d8e8795: 1,552 a second. Now: 2,364 after 40 s of warm-up, and 2,885 after 55 s | 5 times |
| A new literal in each query, three alternating runs | On: 0.84, 0.99, 1.03 ms. Off: 0.81, 1.11, 1.00. The noise exceeds the target. | 3% |
| Eight groups over 90 days, in memory, at 4 and 40 million rows | 0.30 ms; 0.55 and 0.61 ms. Both scan about 11,000 rows. | 1.5 times |
| `bench reuse` with kills and schema changes; before the last two changes | No difference in 4,800 sequences, with 4 restarts and 3 failovers | 100,000 |

At full scale, the production benchmark has shown no gain. With the first of these changes it had 941, 810 and 1,102 a second with reuse, and 975, 774 and 987 without.
One later run, before deficits counted rows, had 638 against 1,182. In it the host took 0.9 cores, and the workers reloaded rows from files, which they did not without reuse.
A likely cause is that placement measured tenants by scanned rows alone, so they seemed to shrink as their states were computed. It now counts reused rows too. No run has confirmed the cause or the fix.
Four workers on `rolling-windows`, and rows of ten times the memory, were not measured.

**A test found a dependency on other tests.** A fragment's deficit lived on its interned definition, which all simulated clusters of a JVM shared until a collection. It now belongs to the worker.

## Remaining distance

[Later work](state-admission.md) replaced the share of memory, the admission and the repayment above.

- The first 20 s of a new workload are slower than without reuse. A state is built in the general table, not the dense one, and its code has yet to be compiled.
- The log of stored states drops its oldest file, so large states of sessions displace small ones that save far more. It filled its 437 MB in a minute.
- A window that does not recur merges about 15 states. With a group for each user they reduce the rows only 3 to 9 times, and a merged group costs several rows, so that gains at most a factor of two.
- `company_value` takes a fifth of the mix: it joins two aggregations with `users`, and its orders hardly reduce.
- `top_referrers` hashes its 4,500 computed keys at each refresh. A stored hash for each group would let any key bypass the table, as codes do.
- A partial step has no bypass, and the sessions of a divided tenant cross an exchange whatever is cached.
- Locating a stored segment reads its columns' heads, which follow the rows.
- Exact percentiles have no states, and no state serves a fragment with fewer keys or coarser buckets.

## Reuse on and off at full scale

One filled cluster of commit aedc589c, with 450 million rows, arrivals and two heavy clients, alternated between both settings: 20 s of warm-up and 40 s timed, on 8 cores of a machine that also ran fault tests. No answer was checked.
Off gave 955, 1,045 and 995 light queries a second, and on 1,059, 963 and 1,062. The earlier halving did not recur, and there is still no gain beyond the noise.
