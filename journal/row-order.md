# Row order and tie-breakers

## Problem

- The latest row of each user, left-joined to an aggregate, lost 28 of 30 matches. Tie-breakers were "all columns that reach the sort", chosen
  after column pruning. Semi-join reduction, decorrelation and a second reference to a `WITH` query each copy a subplan for fewer columns, so the copy kept other rows.
- `string_agg` over a split path sorted the parts, and `array_agg(x), array_agg(y)` did not line up. Each collection sorted by its own argument to be deterministic.
  The binder carried an order only from a directly enclosed `ORDER BY`.

## Decision

Two passes run on the bound plan, before anything is copied.

`RowOrdering` asks for an order on demand. A collection, window, limit or result derives the order of its input, which adds ordinal columns to
`VALUES`, functions, union branches and recursions on that path only. The order is then ordinary sort keys, so exchanges, spools and joins need not preserve anything, and a query over tables gets no extra column.

`TieBreaking` walks top-down and stores in each window and sort the columns that are used above it. A marker node at each `WITH` reference lets it take the union over all references. Two
traversals suffice, because a column's uses propagate within the reference that has them.

| Option | Why not |
|---|---|
| Break ties by all columns of the input | Reads every column of `SELECT DISTINCT ON (k) *` in a subquery. |
| Spool every subplan with a window instead of copying it | Filters no longer reach its scans. |
| Order-preserving operators and exchanges | Every rewrite and join would have to know about order. |
| Ordinals allocated by the binder | It does not know the consumer's grouping keys; see row positions. |

These were rejected by reasoning, not built.

## Details that were not obvious

- **Ordinals must not cause a sort** where rows already stream in order, or `generate_series(9000000000, 1, -1) LIMIT 2` never ends. `isProducedInOrder` covers those chains.
  The first version treated every limit over a table as unordered, since it may become a spool, and so put a second sort above each `ORDER BY ... LIMIT`. Results were right, so only reading a plan showed it. Expected-plan tests now pin it.
- **Row positions.** For `t, unnest(a)`, ordering by the ordinal alone interleaves the arrays of one group. Ordering by the array copies it for each element and still interleaves equal arrays.
  The rows of `t` are numbered by a window that is partitioned by the consumer's keys, so it stays parallel. Filters may pass that window, since only the order of its numbers is observed.
- **Collections line up with half the keys.** The nth call sorts by the arguments of the calls before it and then by its own. A single collection costs what it did.
- **PostgreSQL's order of windows is visible**: `row_number() OVER ()` beside another window numbers rows in that window's order. `WindowSequence` follows its rule.

## Equal values that differ

A domain merged `'1 mon'` with `'30 days'`. Subqueries now read such outer values through their bits. Casting to text was the first idea, but depends on `extra_float_digits`.
The same merging gave equal outer rows one draw of `ORDER BY random() LIMIT 1`; volatile calls in a correlated subquery now depend on a unique value of the outer row.

## Selections and IGNORE NULLS

`any_value(x ORDER BY k)`, `min_by`, `max_by` and `(array_agg(x ORDER BY k))[1]` share one accumulator with one row of state. Comparing each row with the stored one would
replace it for every row when time ascends, so a batch first lowers a 64-bit prefix for each group and compares only the rows that tie with it.

`IGNORE NULLS` is lowered to a running count and a lookup, which costs one or two more sorts but never searches a run of NULLs. The first version was wrong on 1,236 of 10,000 rows with
ties: the second window broke them by the first one's results. It now orders peers by the first one's row number.

## Checks and remaining differences

About 125 statements were compared with PostgreSQL 18, on one and three partitions and with rewrites off; most are now logic tests. These still differ:

- The rows of one iteration of a recursion are ordered by their values, not by the anchor's order.
- The value that represents a group of equal but different values is the least (for floats, the greatest), not the first.
- A subquery behind `OR`, and an `IN` or uncorrelated subquery in an untaken `CASE` branch, can raise an error that PostgreSQL avoids.

## A union with an unordered branch

`SELECT city FROM cities WHERE ... UNION ALL SELECT 'default' LIMIT 1` returned the default in 121 of 5,000 runs with three partitions, and so passed its test nearly always.
The union's order counted as guaranteed only if every branch had one. A branch without sort keys now does not count. The cost is a sort by branch, also of a large export below a header row.

## A limit without an order in a WITH query

Its references must keep the same rows, so equal limits are evaluated once. That comparison ran after derived columns and decorrelation, and either can change one
reference: 3 of 9 probing statements scanned the table twice. We saw no wrong row in 160 runs on small tables. Such limits are now shared before any rewrite.
