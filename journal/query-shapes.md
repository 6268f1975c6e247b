# Slow query shapes on untuned schemas

## Problem and method

Dense tables had gained nothing on schemas other than the dashboard. `workloads/helpdesk` was written and timed before any change: 1.25 ms of CPU time a query, against 1.66 for commit 0d8e8795 and 9.2 for DuckDB.
Its `backlog` took 9.0 ms, more than DuckDB's 8.3. Apart from that and decompression, no method had over 7% of any mix's profile.
So 52 further statements, typical of dashboards, were timed on the largest tenant beside DuckDB, and the worst ratios chose the work.

All figures are CPU milliseconds with reuse off, on four cores of an AMD EPYC whose other cores were busy. Untouched queries varied by 30% between runs.

## What each change gained

Statements are the best of many runs over 530,000 rows, beside DuckDB 1.5 on one thread. Named queries are means over a workload's bindings, from one run each.

| Change | Statement or query | Before | After | DuckDB |
|---|---|---|---|---|
| Search of compressed strings | `lower(text) LIKE '%word%'` | 22.0 | 7.2 | 44.5 |
| | Two `ILIKE` in an `OR` | 40.2 | 15.3 | 171 |
| | `ticket_search`, in which many rows match | 2.9 | 2.4 to 2.9 | 17.4 |
| With descending morsels of one block | `event_search`; the first figure was not fully compiled | 1.7 | 0.39 | |
| Descending morsels of one block | A page of the latest rows | 0.5 | 0.1 | 7.0 |
| Strings decompressed on demand | `count(text)` | 4.9 | 1.7 | 11.3 |
| | Top 50 by a measure, all columns | 13.1 | 9.1 | 19.2 |
| Small integers as codes | Groups by `floor(x / 60.0)` | 56.3 | 10.7 | 24.3 |
| | Groups by a `CASE` of labels | 3.3 | 1.9 | 11.6 |
| With subtotals of 128 bits | `sum(x / 60.0)` | 53.1 | 10.9 | 32.9 |
| One element for each dictionary entry | `mode` of text | 222 | 43 | 89 |
| Extrema of sorted rows | `min` and `max` of a million times | 0.6 | 0.1 | 4.5 |
| Intervals by cells, with open ends | `backlog` | 9.0 | 1.8 | 8.3 |
| Mappings of dictionaries | `top_customers` | 1.07 | 0.41 | 7.1 |
| Time first in dense tables, with prefix sums in windows | `issue_spikes`; the first figure was not fully compiled | 5.5 | 2.3 | |

Not timed apart: deferred microsecond and filtered times, comparisons of intervals without divisions, vector loops for nullable keys, and reading four vectors before a list of rows is written in place.

## Decisions

**Searching FSST codes.** A table of an automaton's transitions costs a dependent load for each code. In Shift-Or, a symbol's effect is one word, `state >>> word | word`, so the loads are independent, and the table takes 2 KB.
The roofline is about two cycles a code. The search only removes rows, so it may treat a block as one text, and any character beyond ASCII as a candidate of `ILIKE`.
A matching row is searched, decompressed and matched again, which is why frequent words gain little.

**Mappings.** Derived columns for any expression were [rejected earlier](derived-columns.md), because one failing row would fail a load. A mapping belongs to a dictionary's domain instead, which only grows, so arrivals add only their new entries.
Each batch contributes about as many entries as it has rows. That bounds a query's loss, and small windows complete a large dictionary together. String results are interned, so their groups need no hashing.
Predicates have no mapping: it would only be a cache of repeated search terms.

**Intervals.** "Open on each day" compares two columns of a fact with the periods. Each comparison gets its own cells, facts are grouped by both cell numbers, and the original condition runs on one representative of each group.
That keeps NULLs, disjunctions and errors exact. A running sum of starts and ends would serve only counts and sums, and was not built.

## The mixes

Three nodes ran at once on the same cores, three times for 6 s, at a load average of about 40. DuckDB 2.0 ran afterwards, so its ratios are rough. `helpdesk` had 10 million rows and was still compiling; the dashboard had 40 million, and the others 5.
Sixty answers of each of the first six mixes matched DuckDB.

| Mix | 0d8e8795 | Before these changes | After | DuckDB, median |
|---|---|---|---|---|
| `helpdesk` | 3.10, 2.58, 2.25 | 2.91, 2.82, 1.96 | 1.73, 1.60, 1.40 | 7.0 |
| `error-tracking` | 1.42, 1.31, 1.25 | 1.12, 1.22, 1.07 | 0.92, 0.93, 0.86 | 18.8 |
| `web-analytics` | 0.54, 0.65, 0.56 | 0.59, 0.63, 0.62 | 0.69, 0.57, 0.56 | 6.4 |
| `observability` | 0.48, 0.44, 0.46 | 0.49, 0.49, 0.52 | 0.66, 0.42, 0.45 | 6.3 |
| `billing`; the first runs were still loading | 1.85, 1.16, 1.32 | 2.16, 1.13, 1.32 | 1.32, 1.17, 1.36 | 8.2 |
| `dashboard` | 0.54, 0.52, 0.51 | 0.43, 0.42, 0.43 | 0.41, 0.44, 0.43 | 5.5 |
| The same with 64 partitions | 1.59, 2.06, 1.80 | 1.70, 2.14, 1.85 | 1.72, 2.18, 1.87 | |
| `large-tenant` | 9.8, 11.0, 10.4 | 8.5, 9.5, 9.4 | 9.1, 8.3, 8.9 | |

**No mix has twice the rate of 0d8e8795, and the dashboard gained nothing.** The slow first runs of `web-analytics` and `observability` are unexplained.
A dashboard query allocates 150 KB instead of 171. In two runs each, `funnel` took 7 to 10% longer than before, `cumulative_revenue` 8 to 16% and `recent_errors` 5%. They and `country_by_device` are slower than in 0d8e8795 at this size.

## What limits the dashboard

At 112 million rows a query took 0.6 to 0.8 ms, or about 3 ns a row against the kernels' 1.0. The cheapest query took 0.13 ms.

| Share | Cause | Next step |
|---|---|---|
| Updates of dense tables, 16% | Tables by user exceed the L2 cache | Narrower counters; no weight if all calls are extrema |
| Unpacking, 11% | | |
| Bits of DISTINCT, 6% | 1.1 ns a row, and 0.45 in a loop of its own | |
| System calls, 7%; about 18% with four workers and 40 million rows | A write and a wake-up for each hop | Write from the compute thread |

On this processor, scalar loops and vector gathers are level: 0.3 to 0.6 ns against 0.4 to 0.6, and 0.7 to 0.9 against 0.9 to 1.1 for the test of an extremum. A byte for each DISTINCT code takes 0.28 ns, but [lost on Intel](fused-aggregation.md#what-failed).
Each of these steps was estimated at 1 to 3% of the mix, so none was built. Arrays by session still span the whole dictionary; a directory of chunks would size them by the window. [row-loops.md](row-loops.md) continues from here.

## Shapes that remain slow

| Statement | Sluice | DuckDB |
|---|---|---|
| `count(DISTINCT)` of nearly unique text, in three partitions | 120 | 48 |
| `ntile` over all rows | 39 to 53 | 26 |
| `avg(extract(epoch FROM a - b) / 3600)`, 53,000 rows | 5.8 | 4.9 |
| `regexp_replace` of nearly unique text | 167 to 218 | 176 |
| `lag` by an identifier, mostly its sort | 33 | 82 |

## Mistakes

- **A mapping's dictionary was marked as distinct because its bytes were.** A window's sort takes that to mean distinct in SQL, which `1.0` and `1.00` are not. Reading the storage encoder showed it.
- **An open end dropped pairs whose other operand was NULL,** as in `low IS NULL OR v >= low`. Independent testing found it. The fuzzer's shape had compared a column without NULLs, and now draws both kinds.

## Coverage

`bench fuzz --large` has 13 new shapes. With 48 MB for a query, 260 on one node and 195 on two workers matched DuckDB, as did 140 of the older kinds. Each rewrite occurred in at least 35 plans.
The one node counted 18 hits of cached join tables, 313 of mappings, 7 rejected mappings, 105 searches, and at least 69 uses of each other new counter. Deferred strings and times have no counter.
The oracle reads tables in memory, because DuckDB crashed in a grouped count over the Parquet files.
