# Shared subplans and grouping sets

## Problem

All 103 TPC-DS statements matched DuckDB at scale factor 1, but on one node with two threads they
took 15.5 s in all against DuckDB's 10.2 s on its own tables (geometric mean of the ratios: 0.85).
The worst were a ROLLUP, which copied 2.3 million rows five times before aggregating, and WITH
queries, which the binder expands once for each reference.

## Options for several consumers

| Option | Outcome |
|---|---|
| Materialize every WITH query with two references | Not built. It would stop a tenant filter outside the query from reaching its scan. |
| Give a stage several consumers | Not built. Stages would no longer form a tree, on which freedom from deadlock rests. |
| Share equal subplans after predicate pushdown, through a spool | Chosen. References with different filters stay apart, and repeated subqueries are shared too. |

A spool's writer never waits for a reader, emits no rows, and is the first input of a union in the
final stage, so the stages remain a tree. Readers lose the writer's hash partitioning and cannot
pass runtime filters to its scans.

## Grouping sets

ROLLUP and CUBE first aggregate by all keys and copy the groups. Plain GROUPING SETS, whose keys
together may have many more groups than any set, and DISTINCT aggregates are left alone.

## Measurements

Best of four runs in ms, two pinned cores of a machine with a load average near 30. Queries that
neither change touches moved by up to a factor of two between these runs, so only the large
differences mean anything. Each query is affected by one of the two changes.

| Query | Change | Before | After | DuckDB |
|---|---|---|---|---|
| q22 | ROLLUP | 811 | 428 | 110 |
| q67 | ROLLUP; few rows share a group | 2002 | 1899 | 721 |
| q47 | three references share one plan | 1038 | 549 | 182 |
| q39a | none: the references have different filters | 284 | 287 | 83 |
| q24a | none: the references have different filters | 215 | 252 | 74 |

The guess that repeated work explained q39a and q24a was wrong. `EXPLAIN ANALYZE` shows a cross join
of two small dimensions in both, and in q22, which makes a join with several keys and no runtime
filter.
