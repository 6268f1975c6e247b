# A seventh schema: telemetry and trips

Eighty statements were written for a schema of vehicles, 8 million sensor readings and 3 million trips of 500 tenants, and timed before they were tuned. The schema is not in the repository.
It has what the other six lack: measures that are doubles, durations, and joins on time ranges.

## Method

CPU milliseconds a query over 20 or 30 bindings, with reuse off, without the threads of the compiler, the collector and the heap's pre-touch. The node had one compute thread, so each query was one instance, as it is under load.
DuckDB 1.5 had one thread and sorted tables. The machine's load average was about 80, and untouched statements varied by 15%.

Untuned, the two sets of 32 and 48 statements took 0.23 and 0.42 of DuckDB's time in the geometric mean. Twelve took longer than DuckDB, and groups by `round(x::numeric, 1)` 5.8 times as long.

## What each change gained

Both builds ran alternately, five times.

| Change | Statement | Before | After | DuckDB |
|---|---|---|---|---|
| Rounding a double directly; no normalization of rounded keys | A heat map | 38.3 | 5.8 | 6.9 |
| | A histogram | 18.9 | 3.3 | 4.2 |
| Doubles to decimals by one multiplication | `sum(x::numeric(12, 2))` | 3.8 | 2.2 | 3.7 |
| Doubles to `numeric` without `BigDecimal` | `sum(x::numeric)` | 7.8 | 6.7 | 5.1 |
| Decimals to `bigint` by a constant divisor | Buckets of `extract(epoch ...)::bigint` | 4.5 | 2.9 | 7.8 |
| A row function once for each run of equal arguments | `to_timestamp(floor(...) * 900)` | 2.7 | 1.9 | |
| | An hour plus quarters of an hour | 3.6 | 2.8 | 9.8 |
| A kernel for `timestamp::time` | Office hours | 2.7 | 1.2 | 2.6 |
| Sort prefixes of intervals in microseconds, not days | A median duration | 4.1 | 1.8 | |
| Intervals compared as words | Classes of durations | 1.4 | 1.0 | 3.4 |
| No second sort for a window above another | Sessions | 13.5 | 10.1 | 45.2 |
| Codes through a `CASE` on a boolean column | The top five and "other" | 2.1 | 1.6 | 5.7 |
| `string_agg` reads a constant delimiter once | Paths | 6.5 | 5.5 | 33.5 |
| Ends of peer groups in a backward pass; running sums by block | `first_value` and `last_value` | 6.1 | 5.6 | 24.7 |
| Fewer hardware divisions for a quotient | A mean duration in hours | 4.9 | 4.6 | 4.2 |

The gains of the last two rows are within the noise. [Joins on a key and a range](keyed-range-joins.md) have their own entry.

These were timed on other data or against other builds:

| Change | Statement | Before | After |
|---|---|---|---|
| Computed numerics reach `sum` as words, and are encoded only on demand | TPC-H Q1 at scale factor 1; DuckDB takes 299 | 221 | 103 to 117 |
| A top-N's bound passes through `coalesce` | `company_value` of the ten largest tenants of 40 million rows, reuse on; single runs | 1.65 | 1.56 |
| `= ANY (array)` constrains the scan | Four identifiers in a tenant, which now use the block index | 1.31 | 0.32 |
| The same for lists of 10,000 literals | 11,500 tenants, against a build with a parameter for each | 14.7 | 14.4 |
| [`LIKE` searches the stored JSON text](json-columns.md) | 334,000 documents, against 0d8e8795 | 16 | 9 |

## Against 0d8e8795

Before the changes to `CASE`, `string_agg`, peer groups and quotients, 70 of the statements took 3.6 ms on average against 6.5, and 1.4 times less in the geometric mean. All 80 gave that commit's answers for six bindings.
**Half of the 70 gained less than 1.2 times.** Those are sorts for windows, groups by doubles, and small queries, of which about 0.5 ms is the fixed cost.

With one instance for every query, `billing` took 1.49 ms against 1.72, while its background loads were still running. No method has over 8% of `deduplicated_usage`, and none over 5% of `web-analytics` or `observability`, so no shape of theirs was changed.

**Plans with several partitions were not changed.** A tenant's query gets them only from idle threads, so they do not limit the rate under load. In `product_margins`, about half of their time decodes, copies and hashes the text of a `DISTINCT` argument that one instance counts by code.

## Mistakes

- `period_comparison` and `bought_together` were thought to have regressed. They take 0.44 ms against 1.04, and 14.1 against 16.3. The earlier profile included the thread that pre-touches the heap, which is the likely cause.
- Order words as the prefixes of `min` and `max` of numerics were built and removed. For quotients of 20 digits they were 34% of the profile, where comparisons had been 28%.
- An overflow beside a NULL constant was taken for a missing rewrite. That rewrite did not fix the fuzzer's statement. A filter of one encoded column is computed as a value for each code, in which `NULL AND x` evaluates `x`.

## What remains slow

| Statement | Times DuckDB's | Cause |
|---|---|---|
| `max(amount / (category + 1))` in `families` | 3 to 5 | An exact quotient of 128 bits for each row; DuckDB divides doubles |
| `unnest`, and `approx_count_distinct` of URLs | 1.3 to 2.1 | Decompression is 30 to 43% of each; both are slower than in 0d8e8795 |
| Groups by `origin \|\| ' - ' \|\| destination` | 1.3 | 90,000 combinations of codes, so every string is built and hashed |
| `regr_slope` for each of many small groups | 1.3 | Exact arithmetic in `BigInteger` for each result |
