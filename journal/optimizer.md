# Optimizer: plans for shapes, from footer statistics

## Problem

Dashboards repeat a few statements with new literals, and the whole fixed cost of a query has to stay near 60 microseconds, so no
optimization can run for each execution. Yet one shape covers a few hundred rows for one tenant and millions for another.

## Decisions

**Two plans for each shape.** The optimizer emits a single-stage plan and a distributed one, and the coordinator picks after pruning.
The alternative, one distributed plan run with one partition, would give a small query an exchange and a second hash table for each
aggregate.

**Rewrites never read a literal.** They hold for all parameter values; the first execution's values only steer estimates. This
shaped the cast rules: `date_column < timestamp` cannot be decided by looking at whether the timestamp is a midnight, so it becomes
`date_column <= (timestamp - 1 microsecond)::date`. Equal literals share a parameter, which lets push-down see that both inputs of a
join are fixed to one tenant and drop that key.

**The smaller distinct count divides a join.** The textbook formula uses the larger. Footers give only upper bounds, such as
`max - min + 1`, and for TPC-H's sparse order keys that bound is 60 million on `lineitem` at scale factor 10 against the true 15 million.
The larger bound would estimate `lineitem` joined to `orders` at a quarter of its size; the smaller is exact whenever one side is a primary key.
A composite key is capped by the row count of its table, since otherwise `lineitem` joined to `partsupp` is estimated at 2,400 rows
instead of 60 million.

**Decorrelation has a general case.** Correlated filters that can be lifted become join conditions. Everything else goes through
Neumann and Kemper's domain join. Plans are trees, so the domain is computed from a copy of the outer input; the copy is the deepest
subplan that has the outer columns, because any superset of the domain is correct. Copying the whole outer input would double the plan
for each subquery in a select list.

**No null-aware join.** `NOT IN` is an anti join and a test on two counts of the subquery. A null-aware hash join would need every partition
to learn whether any other saw a NULL. The price is a second evaluation of the subquery.

**DISTINCT aggregates partition by the argument when groups are few.** Each partition then counts its own values, and plain states are
merged. With many groups the raw rows are partitioned by the keys, which needs one exchange instead of two.

## Mistake avoided late

A sort under `LIMIT` first broke ties only by the columns that the enclosing query reads. Two references to one CTE could then keep
different rows. It now keeps the subquery's whole select list as tie-breakers.

## Aggregation below joins

TPC-DS queries 4, 11, 22 and 74 group facts by up to seven strings of a dimension. In query 22, 77% of the profile hashed and compared those
strings for 2.3 million rows, to form 9,000 groups. The facts are now grouped by the join key first. Milliseconds at scale factor 1, four threads on a loaded machine,
best of three:

| Query | DuckDB | Before | After |
|---|---|---|---|
| 4 | 162 | 405 | 232 |
| 11 | 77 | 246 | 93 |
| 22 | 54 | 163 | 29 |
| 74 | 79 | 150 | 113 |

Footers do not tell how much the lower aggregate reduces, so the rule applies only where even no reduction costs little beside the strings: two or more string keys
with at least 32,768 combinations. Floating-point sums are excluded, because the result must not depend on estimates, and so are arguments that could fail on a row that the join drops.

**What failed.** The first rule made query 24 six times slower, 486 against 77 ms. Its dimension closes a cycle, and without it the other relations joined to 4 million rows instead of 1,528.
A dimension must now join exactly one of the lower relations, and keep a quarter of the rows.

Caching each string's hash by dictionary code was the alternative. It was not built: the widest keys arrive without a dictionary, and the join would still copy them.

## `LEFT JOIN ... IS NULL`

The selectivity of `IS NULL` came from the column's own NULLs, of which a key has none. TPC-DS query 78 therefore built a table of 2.6 million rows to probe it with 365.
Estimating the pair as an anti join: 651 to 132 ms.

## Two aggregates under a join

`heavy_attribution` joins groups by (session, user) with groups by user. Partitioning the former by user alone leaves each instance its own join table: the join's CPU time went
from 325 to 269 ms at 50 million rows on four threads, which is within that machine's noise. The reason to keep it is what it removes: the serial copy into a shared table, and on several workers a broadcast.

## Aggregation by the join key, and late materialization

Candidates were first written by hand in SQL. Median milliseconds on a tenant with 4.3 million events, two threads, loaded machine:

| Query | As written | By hand | Decision |
|---|---|---|---|
| Events joined to users, grouped by a user attribute | 24 | 27 | No rule: the join already runs on codes. |
| The same, grouped by user and name | 97 | 23 | `JoinKeyAggregation`, which gives 24. |
| Users left-joined to events, grouped by user | 85 | 36 | The same rule: 34. |
| Top 50 events by duration, left-joined to users | 23 | 23 | No rule: the top-N filter already reaches the scan. |
| The latest 50, left-joined to users | 15 | 16 | The same. |

A top 50 of all 14 columns took 8.8 ms against 5.1 for one, so fetching columns after the sort was not built either.

The first version of the rule returned NULL for the count of a user without events: a sum of no lower counts. The comparison with PostgreSQL caught it.
