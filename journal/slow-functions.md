# The slowest functions and operators

The first version of `experiments/function-costs` timed 61 expressions on 100,000 rows of `workloads/families`. The cores were shared, and unchanged functions varied by up to twice between runs.

| Expression | Before, ns a row | After | Change |
|---|---|---|---|
| `document::jsonb ?\| ARRAY[...]` | 3,688 | 1,424 | Scans for a few keys instead of building a tree |
| `substring(url FROM '^(https?\|ftp)://')` | 2,531 | 184 | If only one path gives the match, its groups are PostgreSQL's too, and the resolver is skipped |
| `document::jsonb` | 2,161 | 552 | Short documents are written by copying their tokens |
| `md5(url)::uuid` | 1,234 | 451 | No regular expression in the parser |
| `regexp_replace` that extracts a host | 1,052 | 577 | A greedy loop over one class pushes no exit that fails at once |
| `translate`, `initcap` | 638, 440 | 422, 308 | They read UTF-8 in place |

Before that table's first run, the host pattern took 6,900 ns, because its `(?:www\.)?` sent every match to the group resolver. An optional literal is safe only as the pattern's first choice:
in `a?(?:ab)?(b?)`, PostgreSQL makes the first two items together as long as possible, and backtracking does not.

`format`, `to_date`, `to_char` of numbers and `jsonb_build_object` remain at 600 to 1,100 ns.

## Beside DuckDB

`FunctionCosts.java` times the minimum of 109 expressions over 1 million rows on one thread of both engines, scan included. Single runs on a virtual machine:

| Expression | Before, ns a row | After | DuckDB | Change |
|---|---|---|---|---|
| `to_char(event_time, 'YYYY-MM-DD')` | 190 | 14 | | Days become codes of a range, so each is formatted once, and grouping hashes no string |
| `event_time::date::text` | 45 | 12 | 50 | The same |
| `url ~ 'Site1[0-9]+\.'` | 174 | 47 | 64 | The pattern's literal is searched first, eight bytes at a time. The automaton needs 3 ns a byte, one dependent load each |
| `substring(url FROM 'ref=(\d+)')` | 562 | 230 | | The same, and the backtracker starts at the literal |
| `width_bucket(amount, 0, 10000, 20)` | 166 | 68 | | Doubles decide unless the value is within their error of a boundary |
| `extract(epoch FROM a - b)` | 55 | 12 | 15 | No 128-bit arithmetic for intervals with days |

Two more changes, as the time of a `GROUP BY` over 172,000 rows on shared cores, best of 150:

| Key | Before, ms | After | Change |
|---|---|---|---|
| `lower(country) \|\| '/' \|\| device` | 11.6 | 1.6 | Up to 2,048 combinations of codes are built once, and the rows get codes |
| `to_char(date_trunc('hour', t), ...)` | 35.7 | 10.2 | A row that repeats the last value copies its text. Codes for hours were not built: 90 days have more hours than most tenants have rows. |

In a filter, `document @> '{"plan": "pro"}'` (734 ns) now compares the derived column of each key. That pins the literal in the plan cache, which costs a planning for each new value.

The first line of the list took 70 ns for `id * 3 + category`. We suspected the overflow checks, but it was the first statement of a new JVM.

## Operators

`workloads/families`, 2 million rows, four cores of a virtual machine, best of five or six. Each figure includes the other changes of the same hour,
and the first run's node had 14 GB, whose heap was probably still being touched, where the last had 5 GB.

| Query | Before, ms | After | DuckDB | Change |
|---|---|---|---|---|
| `window_frames` | 447 | 211 | 276 | Exact sums and counts subtract the rows that leave, and extrema keep a monotonic queue |
| `window_totals` | 925 | 567 | 442 | The same |
| `window_values` | 860 | 401 | 226 | Positions are arrays of the block, and a partition's end is found once |
| `math` | 389 | 44 | 48 | Binary functions are kernels |
| `join_cross` | 64 | 22 | 18 | A product copies row numbers instead of following chains |
| `unnest` | 60 | 35 | 15 | No generator for each row |

The geometric mean of the 58 queries fell from 1.08 to 0.60 of DuckDB's time. Two remain above twice DuckDB's time:

| Query | Ratio | Limit |
|---|---|---|
| `aggregate_distinct_rows` | 3.1 | Two row-valued DISTINCT lists double the rows, and hash strings that arrived as codes. |
| `unnest` | 2.3 | An array is a byte string with a length before each element, so it is copied twice and decoded. DuckDB hands on its child vector. |

`array_agg` sorted row numbers and followed each to its prefix, a cache miss for every comparison. The prefixes now move with the rows, and ordered input is not sorted:
2 million rows take 96 ms and 20 million 979 ms, with 5 GB. With 2 GB the 240 MB result fails with 53200, but only after it has spilled and been retried.

## Approximate counts

| One tenant of 50 million rows; `user_id`, ms | No groups | By country | By hour | By user |
|---|---|---|---|---|
| Sketch | 61 | 94 | 109 | 102 |
| Exact | 7 | 27 | 48 | 17 |

The exact count sets one bit for each code, and no sketch can beat that.

| Option | Verdict |
|---|---|
| Always exact | Across tenants, strings share no codes, and the sketch is 2 to 7 times faster. |
| Choose by estimated rows | The result would depend on the plan. |
| Exact if the statement selects one tenant | Chosen. It depends on the statement alone. |

Across tenants, the sketch of an integer still took up to 3 times as long as the exact count. The exact count drops repeated pairs of group and code with `CodeStamps`,
where the sketch hashed every row. The sketch now uses the same filter. The final step also adopts a group's first sketch, where it merged 4,096 registers into an empty one.
A sketch depends only on the set of values, and the sum of the estimates of each query below is unchanged.

| 50 million rows, 4 threads, best of 3 to 5, ms | Before | With stamps | And adopting sketches | Exact |
|---|---|---|---|---|
| `user_id` | 110 | 56 | 48 | 75 |
| by country | 254 | 168 | 132 | 183 |
| by tenant | 176 | 117 | 63 | 62 |
| `duration_ms` | 123 | 53 | 44 | 52 |
| by country | 229 | 237 | 303 | 580 |
| by tenant | 149 | 110 | 99 | 163 |
| `page_path` | 351 | 84 | 111 | 1,025 |
| by country | 455 | 421 | 601 | 3,354 |
| by tenant | 367 | 137 | 151 | 888 |

The machine had other load, and repeats of one build differ by up to 1.8 times, so the gain of adoption by itself is uncertain; that build had also run longest.
`user_id` by tenant is a tie with the exact count, and so was `user_id` by country in another repeat (155 against 147).
Where a value occurs in many interleaved groups, the stamps remove few rows and are an extra pass: `duration_ms` by country took 226 to 338 ms, against 229 to 307 before.
A faster register update was not tried.
