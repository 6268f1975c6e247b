# An index of identifiers by block

**Problem.** A lookup by an identifier that is not clustered, such as a customer or a random order key, tested every row of its tenant. So did the join of a page's 20 keys with their lines.

**Decision.** A Bloom filter for each block of 2,048 rows, in 2 bytes a row. The filters' words are interleaved, so one value reads one word of each block, in sequence.
Scans fill it as they pass, from a segment's eighth lookup, because hashing a column costs about eight searches. It shares the budget of partial results, and segments are immutable, so nothing invalidates it.

| Option | Outcome |
|---|---|
| A hash table from value to rows | Not built: at least 8 bytes a row, and it must be built at once. The block that a filter selects is searched in microseconds. |
| Filters in the segment format | Not built: every column would pay, and few are looked up. |
| One index of a whole table | Not built: segments of different tenants have different owners and lifetimes. |

`workloads/storefront`, 12 million rows, CPU ms a query over the workload's bindings, reuse off. The machine was busy, and untouched queries varied by 30%.

| Query | Before | After |
|---|---|---|
| 20 keys joined back to their lines | 3.03 | 0.37 |
| `order_list`, after its [subqueries were postponed](storefront.md) | 1.47 | 0.50 |
| `customer_history` | 0.41 | 0.18 |
| `order_detail` | 0.64 | 0.35 to 0.44 |
| One row by a text key | 0.28 | 0.23 |
| The same without a tenant, 4 million rows; DuckDB takes 23 | 12 | 7 to 17 |
| By an integer without a tenant; DuckDB takes 1.0 | 3.4 | 3.5 to 5.8 |

**PostgreSQL is still five times as fast.** One row by tenant and text key took it 0.03 to 0.05 ms, with a B-tree over 250,000 of the rows and the simple protocol. Sluice took 0.22 to 0.26 ms once compiled, about the cost of its cheapest queries.

**Lookups without a tenant gained nothing.** Most tenants' segments have too few rows for an index. Finding and pinning them takes a quarter of the time, and compressing the operand with each segment's symbols 14%.
Only an index above the segments removes that.

**Mistake.** A scan first held its index strongly, so an evicted index stayed in memory without an account.
