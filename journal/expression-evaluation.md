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

The copies were removed: each is a class that the JIT compiles again, for a gain of 3 ns on a few functions. Their cost in warm-up time was not measured.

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

### Closing the gaps

The workload then grew to 58 queries, and the new ones found four more gaps. One thread and 2 million rows again; DuckDB's own times varied by up to 2 times between runs.

| Query | DuckDB | Before | After | Change |
|---|---|---|---|---|
| `arithmetic_double` | 83 | 135 | 50 | `round(double, n)` skips the conversion to 15 digits unless it is near a half |
| `arithmetic_division` | 34 | 66 | 54 | A 64-bit quotient is a whole part and an estimated, corrected fraction |
| `math` | 82 | 326 | 138 | `power`, 56% of the profile in `StrictMath`, uses one table of 128 powers of two and fused multiply-adds |
| `aggregate_statistics` | 66 | 214 | 86 | [The window of exact sums moves](floating-point-sums.md); group totals also changed between the two runs |
| `cast_to_text` | 243 | 421 | 254 | Date and time are one digit conversion each; 64 rows are copied at once |
| `aggregate_mode` | 346 | 1,663 | 601 to 1,741 | Ordered aggregates compare a 64-bit prefix before the rows |
| `subquery_quantified` | 62 | 411 | 154 | Whether `> ALL` is NULL comes from two counts, not from a nested loop |

`Math.pow` would have been one line, but its bits differ between processor families, and a checksum must not. The table version is within 0.52 ulp in `PowerTest`.

### Four threads

On four threads, 14 or more of the queries took over 4 times DuckDB's time, with a geometric mean of 2.0. The kernels were not the cause: up to 2 million rows ran as one instance,
which suits a row of 2 ns and not one of 500. A query over all tenants and more than 500,000 rows now takes the free threads of one worker. The first run after that had a mean of 1.36, with the JIT still compiling.
An estimate of each plan's cost per row would also serve one-tenant queries, and is not built.

Several `DISTINCT` aggregates without grouping keys still met in one instance (310 ms; DuckDB 88). Copying each row for each argument list lets one exchange partition them all: 183 ms, for twice the CPU time.
With 50 and 100 distinct values the same plan took 97 ms against 52 in one instance, so it needs an estimate of 4,096 values.

### What still misses

- `window_values` and `window_totals` have a window without `PARTITION BY`, which one instance computes: 1.3 to 2.3 times DuckDB on one thread, and up to 6.2 times on four. They need range-partitioned windows.
- `unnest` starts a generator for each row, about 60 ns for three elements, where copying them would take 3. It was 1.2 to 3.8 times DuckDB in the runs on four threads after the JIT had finished.
- `aggregate_mode` on one thread took 601 and 669 ms in two processes, and 1,379 to 1,741 ms in three others. I did not find the reason. Each comparison still reads two prefixes at random addresses; sorting
  pairs of prefix and row would make that sequential.

**Wrong guess.** With `--threads 1`, `arrays` took 1,798 ms against 711 as one instance on four threads, and I blamed the reduced inlining of small nodes ([jvm-options.md](jvm-options.md)). Other processes had shared the cores.
A repetition gave 990 against 893 ms, and a geometric mean over nine queries of 1.59 against 1.69 times DuckDB.

## Random queries

The first 1,000 queries found a crash of ordered aggregates beyond 2,048 rows. A comparison of single expressions with PostgreSQL 18
found that a literal lost its rounding in a second cast. Both are now SQL logic tests.

At commit c06f3d4, 50,000 queries ran on three workers at partition counts 0, 1, 3 and 64. 33,728 matched DuckDB and 15,794 PostgreSQL,
none gave a wrong answer, and 461 could not be checked by either oracle. 17 lost their connection, because the coordinator
ran out of direct memory; that led to the pooled allocator. The run precedes the regular expression engine and later optimizer rules.
