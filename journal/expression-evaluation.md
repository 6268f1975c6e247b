# Expression evaluation

All times were taken on a shared AMD EPYC machine at a load of 23 to 33 on 32 cores. Repeated runs of one build differed by up to 50%.

## Problem and design

A light query has about 2 ms of CPU and a cold plan must run at once, so expressions are interpreted over batches. A subtree without
columns runs once, and a subtree over one dictionary column once for each code. Bounds of the arguments let loops omit overflow checks.

Nanoseconds per row, the best of 60 rounds on batches of 2,048 rows, at commit 0da6ab5:

| Expression | Interpreted | Alternative |
|---|---|---|
| `a * b + a` | 0.49 | 0.37 as one handwritten loop |
| `price * (1 - d) * (1 + d)`, 128-bit result | 2.28 | 0.46 as one handwritten loop that assumes 64 bits suffice |
| `text = constant` | 1.08 on codes | 14.5 on flat strings |
| `coalesce(text, constant)` | 0.08 on codes | 11.4 on flat strings |
| `date_trunc('hour', t)` | 1.07 | |
| `floor(extract(epoch FROM t) / 300) * 300` | 1.87 | |

The handwritten loops bound what generated code could gain: a quarter on plain arithmetic. The larger gap on decimals includes the
128-bit multiplications, which bounds could avoid without generating code. No code generator was built.

## Branches

Compacting the rows of each branch took 10.6 ns per row for a three-way CASE of arithmetic. Computing every branch and blending takes
1.3 to 1.5 ns. Blending can fail on a row that does not reach the branch, so the first error switches that instance to compaction.

## One row loop for each function

Rare functions are a lambda called for each row, and `itable stub` took 5 to 10% of their profiles. I expected a hidden copy of the loop
for each function to gain on all of them. It does so only for trivial ones:

| Function | Shared loop | Copied loop |
|---|---|---|
| `a & b` | 5.9 | 3.1 |
| `integer * interval` | 8.2 | 5.8 |
| `substr` | 18.4 | 18.4 |
| `split_part` | 45.3 | 44.2 |
| JSON `->>` | 131 | 126 |

The copies are in use. Their cost in warm-up time is not measured, and the gain may not justify them.

## Families beside DuckDB

`workloads/families`, 2 million rows, one thread, milliseconds. DuckDB reads its own tables, and was timed once, at the start.
All 39 queries matched. These were near or above 3 times DuckDB in the first run:

| Query | DuckDB | First run | Latest | Change |
|---|---|---|---|---|
| `regex_match` | 472 | 5,752 | 223 | [Own engine](regular-expressions.md) |
| `regex_replace` | 1,079 | 13,117 | 1,049 | Own engine |
| `series` | 4.5 | 45 | 4.8 | Generators fill a batch in one call |
| `unnest` | 46 | 370 | 93 | The same; repeated input strings became codes |
| `conditional` | 29 | 107 | 47 | Blending; 64-bit `nullif` and `greatest` |
| `arithmetic_decimal` | 68 | 202 | 17 | Rounding by multiplication (65 just before it) |
| `cast_from_text` | 198 | 493 | 190 | Numbers are parsed in place |
| `arithmetic_division` | 29 | 98 | 88 | Still 3 times; the quotient is exact, and DuckDB's is a double |
| `arithmetic_double` | 52 | 137 | 187 | None; `round(double, 2)` converts through 15 digits |
| `math` | 88 | 298 | 1,112 under the profiler | None; `StrictMath` keeps the bits equal on all processors |
| `time_intervals` | 112 | 388 | 290 | Short path for intervals without days |
| `cast_to_text` | 172 | 463 | 590 | Eight digits at a time: 28.7 to 19.0 ns for a bigint, not visible in this query |
| `cast_timestamp_text` | 209 | 567 | 632 | Timestamps are parsed in place; no gain visible |
| `aggregate_grouping_sets` | 113 | 432 | 383 | Not timed again after pre-aggregation was added |

Small inputs were not timed.

## Random queries

The first 1,000 queries found a crash of ordered aggregates beyond 2,048 rows. A comparison of single expressions with PostgreSQL 18
found that a literal lost its rounding in a second cast. Both are now SQL logic tests.

At commit c06f3d4, 50,000 queries ran on three workers at partition counts 0, 1, 3 and 64. 33,728 matched DuckDB and 15,794 PostgreSQL,
none gave a wrong answer, and 461 could not be checked by either oracle. 17 lost their connection, because the coordinator
ran out of direct memory; that led to the pooled allocator. The run precedes the regular expression engine and later optimizer rules.
