# Keys and sums that follow from others

3 million rows; median CPU ms of 15 executions, in three alternating runs on a busy machine. The old version is 0d8e8795, so the differences include other changes of aggregation since.

## Dependent keys

`GROUP BY user_id, user_id - 1, user_id - 2, user_id - 3` with 300,000 groups: 415, 375 and 396 before; 228, 236 and 258 with `DependentKeys`. DuckDB takes 175 ms on two threads.
Only keys whose equal values are identical determine others: `x::text` divides the group of 0 and -0. Dependencies in the data, such as a name on its identifier, are unknown to the planner.

## Linear sums

90 sums of `status + c`: 359, 324 and 316 before; 18, 13 and 12 with `LinearSums`. DuckDB takes 22 to 29 ms on two threads. `sum(x) + c * count(x)` alone would hide the overflow of a row, so each term
is also evaluated for `min(x)` and `max(x)`. Decimals, floats and other terms keep a pass each, at 1.2 ns a row.
