# Lists of row values

**Problem.** `(user_id, status) IN (...)` was bound as an OR of conjunctions, so each scanned row cost time in proportion to the list.

| 500 pairs on 3 million rows; warm, two threads of a busy machine; ms | `IN` | `NOT IN` |
|---|---|---|
| OR of conjunctions | 1,997 to 2,028 | 1,944 to 2,006 |
| `row.in`, and an `IN` for each column | 108 to 150 | 60 to 124 |
| DuckDB | 95 to 120 | 88 to 136 |

**Decision.** `MembershipTests` recognizes the disjunction after all other rewrites, not the syntax in the binder. It therefore also covers the ORs that ORMs
generate and `x = 1 OR x = 2 OR ...`, and push-down still derives a filter for each table of a join. The `IN` of each column is implied in three-valued logic
too, and lets storage prune by tenant and time.

**Not built.** A semi join with `VALUES` would need a three-valued mark join for `NOT IN`, and has no position in an outer join's condition.

**NULLs.** A linear search for each row with a NULL field would be the same cliff on a sparse column. `RowInKernel` builds one index for each set of compared fields that occurs.

**Wrong guess.** The kernel was expected to dominate afterwards. 82% of the time was the scan's binary search in the list of one column.

**Forms that the first version missed.** A negative number is a call, and cast unwrapping had turned `t::date = day` into two bounds.

**Remaining.** Rows of more than 8 fields, and items that are computed, such as `1 + 1`, keep the OR. Fields of type `numeric`, `interval`, `jsonb` or array are compared but not hashed.
