# Keys and sums that follow from others

3 million rows; median CPU ms of 15 executions, in three alternating runs on a busy machine. The old version is 0d8e8795, so the differences include other changes of aggregation since.

## Dependent keys

`GROUP BY user_id, user_id - 1, user_id - 2, user_id - 3` with 300,000 groups: 415, 375 and 396 before; 228, 236 and 258 with `DependentKeys`. DuckDB takes 175 ms on two threads.
Only keys whose equal values are identical determine others: `x::text` divides the group of 0 and -0. Dependencies in the data, such as a name on its identifier, are unknown to the planner.
