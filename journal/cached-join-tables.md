# Cached join tables

## Problem

A dashboard joins a tenant's users in every refresh. Indexing them took 5% of the CPU time of `rolling-windows`, and two joins cost 1 ms on a window of one second.
In `channel_revenue` the optimizer builds on the window's orders, and scans all users to probe them.

## Choices

| Question | Options | Choice |
|---|---|---|
| Who builds the table | A separate computation, as for states; or the query's own build | The query's, which hands its table over when it closes. A miss then costs one lookup, and nobody waits. |
| Who accounts for a table in use | A pin, which makes it unevictable; or a reservation of each reader | A reservation. It counts the table twice, but a stalled client holds nothing that it would not hold without the cache, and spilling needs no new path. |
| When pages are freed | Reference counts; or never returning them to the page pool | The collector frees them, so no reader can see a recycled page. |
| The wrong build side | Let the optimizer prefer the dimension; or swap at run time | At run time. Indexing costs several scans, so a plan that always did it would lose for a table that changes between refreshes. |
| Old versions | Leave them to eviction; or replace them | The version is in the value, so a new one replaces the old. Otherwise a table that changes every 10 s would fill the cache's share with garbage. |

Only the chosen options were built. Tables serve with reuse off too, like an index. To keep them from becoming a cache of results for repeated literals, a right input with a range predicate,
or with a filter over many tenants, is not cached.

## Traps

- An aggregation above may take spans out of a scan. A table of that scan would lack their rows, so `JoinTableLookup.excludeScan` bars it. Runtime filters and top-N bounds on the scan bar it too.
- The index of codes required the same `Dictionary` object. A cached table meets later versions of it, so the test is now for the same domain.
- A swap changes the order of the rows, on which a retry of an unsorted single-instance plan relies. It is therefore limited to joins below an aggregation or a sort.
- The first fuzzer run reached no cached table: a small table is not split by tenant, and the rule asked for a tenant's split. The path counter showed it.
- `bench reuse` compared reuse on with off, and both would have probed the same stale table. Its reference now has a range predicate on the joined table.

## Gain

`rolling-windows` at 40 million rows, reuse on, one instance, CPU milliseconds of the server for a query, alternating blocks of 100 queries on a busy machine.

| Query | 0d8e8795 | Cached tables |
|---|---|---|
| `channel_revenue` | 1.28, 1.24 | 0.59, 0.57 |
| `segment_activity` | 1.27, 1.24 | 0.88, 0.53 |
| `company_value` | 3.98, 5.17 | 3.85, 3.98 |

Those builds also had the changes of [state-merging.md](state-merging.md), which affect only the last query.

## Next

A broadcast table arrives through an exchange, and is not cached. Each statement has its own table, although many could share one index of the key.
