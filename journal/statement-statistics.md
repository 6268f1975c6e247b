# Sums by shape, and the causes of the p99

## Problem

The history retains a few thousand queries, which is seconds of traffic. Nothing told which statements cost the most, and the console's charts began when it opened.

## Shapes

3,000 tenants with 100 shapes each have 300,000 pairs, which no small coordinator can keep.

| Option | Verdict |
|---|---|
| Drop rare entries, as pg_stat_statements does | A shape that many small tenants use would lose most of its calls. |
| Rows with a NULL tenant for each shape's total | `sum(call_count)` would count every call twice. |
| Merge an evicted pair into its shape's row for `(other)` | Chosen. Totals by shape stay complete, and `system.shapes` merges the histograms, which SQL cannot do from percentiles. |

Caffeine chooses the entries. The template of a statement is computed once for each cached plan.
With more pairs than the 2,000 or so entries of a coordinator of 1 GB, the cache's lookups and evictions were half of the [measured cost](critical-path.md#measurements).

## The slowest 1%

Summing the times of slow queries lets one heavy query of a minute hide a hundred panels of a second. Each query therefore has a weight of 1, divided by its shares.

The p99 of an interval is known only at its end. A heap of the slowest 64 queries would describe the p99.9 or beyond at a high rate. The open interval instead sums
causes in classes of latency that differ by up to 1.6 times, and its end keeps the top classes, the last in proportion. The cluster's tail is the union of its coordinators' tails, which is
too wide for a coordinator whose clients are faster than the others'.
