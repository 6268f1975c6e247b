# Where results differed from PostgreSQL's

## Problem

The random queries compare values that cannot fail and that both oracles compute alike. Real
dashboards do neither: they divide under a guard, round averages, and use whatever PostgreSQL has.

We wrote 350 statements of web analytics, billing, observability and job scheduling, in the shapes
of Grafana, Metabase, Superset and hand-written SQL, over eight tables with string and UUID tenants
and Hive partitions. Each ran on PostgreSQL 18 and on Sluice (one node and three workers, 0, 1, 3
and 64 partitions, simple and extended protocol, again with other literals), and names, type OIDs
and values were compared. A list of all of `pg_proc`'s signatures over our types showed what else
was missing. Each difference that was fixed is a SQL logic test.

## Wrong answers and spurious errors

None of these had shown in 65,000 random queries, except the first.

| Finding | Cause | Decision |
|---|---|---|
| `GROUP BY a NOT LIKE b HAVING NOT (a NOT LIKE b)` was error 42803 | The binder removed the double negation, and with it the key. We first suspected the plan cache, because the two seeds differed only in literals. | Only the optimizer removes it. |
| `sum(a / b) FILTER (WHERE b <> 0)` divided by zero | Arguments were projected for all rows. | An argument that can fail becomes `CASE WHEN filter THEN argument END`. |
| `round(avg(n))` gave 2 for 2.5 | The average of integers is a double, which rounds to even. PostgreSQL and DuckDB both give 3. | The binder tracks which doubles stand for `numeric`, and rounds those away from zero. |
| `max(address.floor)` compared text | Structs are JSON, and fields were `->>`. | See below. |
| jsonb `10` sorted before `9`, and `1.0` differed from `1` | It compared as bytes. So did arrays of doubles and intervals as keys. | jsonb has its own order and `normalize_key`, like intervals. |
| `array_agg(DISTINCT interval '1 month')` could print 30 days | It collected the normalized key. | It removes identical values by hash, and equal ones after sorting. |
| `(s, NULL) OVERLAPS (a, b)` was NULL with `s` inside | A shorter formula than the standard's. | The standard's. |

## Subqueries in CASE

Decorrelation joins a subquery with all outer rows, including those that take another branch.

| Option | Result |
|---|---|
| Set the captured columns to NULL for other rows | Rejected: `100 / count(*)` then fails for exactly those rows. |
| Always evaluate over the domain of the rows that take the branch | Rejected: it reads the outer input twice for every subquery in a `CASE`. |
| Guard only what can fail | Chosen. The branch's condition joins the single-row join's condition; the final projection moves into the branch; only a call that can fail on an outer value gets the exact domain. |

That left errors that do not depend on the outer row, and everything under `OR` and `IN`: 10 of 14 such statements failed.
Joining the subquery with a one-row gate does not help, because push-down moves the failing filter below the gate. Instead each division and each cast of text
in the subquery becomes `CASE WHEN flag THEN ... END`, where the flag is the outer row's guard, and ordinary decorrelation does the rest.
Equalities of columns are left alone, since a flag on both sides would make their join a nested loop. One of the 14 still fails: a subquery over no outer rows.

## numeric results

PostgreSQL returns `numeric` from `sqrt`, `ln`, `log`, `exp`, `power`, `stddev` and `variance`. Our
decimals have a fixed scale, `numeric(38,16)` here. Roots, logarithms and deviations fit, and are now
converted. `exp(-40)` in a decay score would become 0, and the variance of durations in nanoseconds
passes 10^22, so for those the right type would give a wrong value or an error. They stay doubles.

## Struct fields

A struct type in `DataType` would have reached every vector, codec and kernel. Instead the catalog's
column carries the types of its parts, and the binder casts the text of a field. Reading one field
still decodes and scans the whole struct, which a columnar struct would avoid.

## Infinite timestamps

`coalesce(end_date, 'infinity')` is the usual open end in billing. The infinities are ordinary
values outside the finite range, so comparisons, sorts and pruning need no change. We first took the
days next to that range, but a file from DuckDB then failed `valid_to = 'infinity'`; now they are
DuckDB's, the largest 32-bit and 64-bit integers. Without more, `infinity - 1 day` would be finite. Checking in each time kernel would slow the
hot loops, so one wrapper tests the bounds of each batch and takes infinite rows out.

## EXCLUDE

Recomputing each frame, as PostgreSQL does, is quadratic for the common leave-one-out average. The
rows before and after the excluded ones are each a frame that only moves forward, so each part uses
the existing sliding aggregate and their states are merged.

## WITH RECURSIVE

| Option | Result |
|---|---|
| Unroll to a fixed depth | Rejected: a date spine has thousands of iterations. |
| A distributed stage for each iteration | Rejected: stages form a tree, on which the proof of deadlock freedom rests. |
| Iterate in one instance over buffered inputs | Chosen. Scans and all invariant work stay parallel. |

On shared cores, a counter took 1.5 s for 100,000 iterations. With `UNION`, which joins each iteration
with all earlier rows, it took 3.7 s for 10,000; a hash set kept between iterations would make that linear.

The columns of the anchor cannot simply type the step: `0::numeric` has scale 0 and would round every
running total. The step is bound again until its types stop widening.

## Speed of these statements

The same statements on 300,000 page views, beside DuckDB, showed no quadratic plan except
`= ANY (ARRAY(subquery))`, which copied the array for each row and is now a join. The slowest were
tests on `text::jsonb`, which built the canonical form of every document first. Times are the best of
five, with 2 threads on shared cores, so small differences are noise.

| Expression | Before | After | Change |
|---|---|---|---|
| `props::jsonb @> '{"plan": "pro"}'` | 1,132 ms | 67 ms | Skips the cast, and parses only the named members |
| `props::jsonb ? 'ab'` | 1,008 ms | 39 ms | Skips the cast, and scans for the key |
| `(props::jsonb)['n']` | 771 ms | 82 ms | Is fused like `->` |
| `jsonb_each(props::jsonb)` | 3,368 ms | 2,623 ms | Compares ASCII keys without encoding them; still builds the canonical form |

## Random queries

About 1% had no oracle, because PostgreSQL refuses untyped literals in polymorphic calls and full joins
without an equality. DuckDB's own errors then counted as mismatches: it rounds the default of `lead` to
the value's scale. With typed literals, and an always-true equality that only PostgreSQL gets, 0.06% have none.

Running the generator on each new commit found three more faults: an index error for
`count(DISTINCT constant)` in a new key cache, a constant division by zero under `FILTER`, and
`~* '[[:upper:]]'`, which in PostgreSQL matches letters without a case. The last one was old, and first
showed after more than 150,000 queries, so a clean run of 100,000 does not prove the absence of such faults.
