# The nearest row of each key

**Problem.** `LEFT JOIN LATERAL (... WHERE r.device_id = d.device_id AND r.t < d.t ORDER BY r.t DESC LIMIT 1)` joined and sorted all pairs of each key.
The limit's filter, `row_number - offset <= limit`, also had a form that neither the rank filter nor the first-row aggregation recognized.

431,000 readings of 2,000 devices, with cubic skew; warm, two threads of a busy machine; ms.

| Query | Before | After | DuckDB |
|---|---|---|---|
| Each reading's predecessor, three columns | over 8,000 | 345 to 963 | over 8,000 |
| The same as a scalar subquery | over 8,000 | 621 to 786 | over 8,000 |
| The next reading with one status within a day | 2,069 to 2,102 | 479 to 664 | 3,687 to 3,775 |
| The predecessors of 21 readings | 16 to 31 | 19 to 48 | 26 |
| Each device's latest reading, which only gets the rank filter | 71 to 112 | 64 to 103 | 27 to 29 |

**Decision.** `AsOfJoin` computes each outer row's nearest time with a running maximum over the union of both inputs, and adds it as a join key. The original
condition, window and tie-breakers stay, so the result cannot differ, and all operators already spill and partition. It matches the decorrelated plan, so it also serves
scalar subqueries, `DISTINCT ON` over a join, and a correlated `min` or `max`. A semi join keeps a few outer rows from sorting a whole table.

**Not built.** One window that carries all columns of the last inner row would save two joins and a sort. It would have to compute the select list, which breaks ties, for
every inner row, and that can fail or read the outer row. Sorted chains in the hash join would be fastest, an estimated 60 ms, but need their own spilled form.

**Remaining.** The profile is flat: three aggregations, three joins and two sorts, about 2 µs of CPU time for a row. A `LIMIT` above 1 or from a placeholder, an `OFFSET`,
a row comparison such as `(t, id) < (...)`, and any other correlated conjunct still compare all pairs of a key.

**Forms that the first version missed.** It estimated the join's result, but a hash join visits all pairs with equal keys. Counting those, each device's state on each of 30 days takes 222 ms of CPU time instead of 549, and
the latest reading at each hour 180 instead of 2,148. A `timestamp` that is compared with a `timestamptz` keeps the pairs, since that cast is not monotonic.

**A small outer table with repeated keys.** Orders are 5% of the events, so they were taken for a dimension, and the latest event before each order compared 200 million pairs. Footers do not tell whether a key is unique.
Sorting always is no answer either. A small table is now a dimension only if a key is its leading column, where primary keys conventionally are. A wrong guess costs time, not correctness.

| Seconds, a tenant with 3.5 million events, 2 busy cores, 3 runs | Pairs | Sort |
|---|---|---|
| Latest event before each order | 5.3 to 6.7 | 0.6 to 0.9 |
| First event after each user's signup | 0.12 to 0.16 | 0.6 to 0.9 |
