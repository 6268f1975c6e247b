# Large values and long steps

## Problem

Ordinary statements ended or blocked a node of 2 GB: `string_agg` over a window, `lag` with a default of 3 MB, a 30 MB string cast to an array, `@>` on two arrays of
100,000 elements. Each had its own line of code at fault, and reading further showed four kinds:

1. A dictionary code takes four bytes whatever it stands for. A constant of 3 MB is 2,048 codes, and 6 GB in the first operator that copies it.
2. A function that turns bytes into Java objects reserved nothing for them.
3. Work was limited for each call, so an expression of 100 calls had 100 limits, and a single row could not yield.
4. A window's results for one block have no bound in its input.

## Decisions

| Kind | Options | Chosen |
|---|---|---|
| 1 | A check in each operator; a check in the driver | The driver divides a batch above 2 MB of decoded strings. A dictionary remembers its longest entry, so an ordinary batch pays one multiplication for each column. No operator can forget it. |
| 2 | A factor for every function; a factor for each accessor of `Row` | Accessors. `md5` reads 30 MB in place and reserves nothing more, which one factor for all would have refused on small nodes. JSON is estimated by counting its nodes, because a long string and a long list differ 50 times. |
| 3 | Poll a cancellation flag; resumable kernels; keep each call's result and evaluate the row again | The last. A flag frees no thread for other queries, and kernels would all need state. A call returns its kept result when its row comes again, so only `CallEvaluator` knows of it. |
| 4 | Results as dictionaries; partial blocks | Partial blocks. Dictionaries help only when the result repeats, which a growing frame's does not. |

A scan or join can drop a suspended row, because a runtime filter may start to test rows between two steps. The predicate therefore compares the next row's values with
those that it suspended.

## The tests

`FunctionBoundsTest` calls every overload and cast with values of 128 kB, and `OperatorBoundsTest` gives every plan node, aggregate and window function codes that stand for
256 MB. Both count the bytes that the thread allocates in each step.

My first rule, at most six allocated bytes for each reserved one, failed on harmless garbage: formatting doubles allocates 49 times what it keeps. The rule that works uses a pool
too small for the value, so that any large allocation came before its reservation. With a large pool the tests only catch gross errors and steps of over 10 s.

The first run found, beyond the known cases:

| Call, on 256 kB | Before | Cause |
|---|---|---|
| `&&` and `array_replace` on nested arrays | 19 s, 26 GB allocated | Each comparison decoded both arrays. They are compared in place now, and so is `jsonb`. |
| `!~ ALL (array)` | 31 s | The DFA charged nothing for reading the text again. |
| A long bracket expression, on 128 kB | 53 s | Its ranges were searched linearly. |
| `lower`, `ILIKE`, casts of arrays to text, `to_json`, JSON paths, all set-returning functions | Up to 13 times the value, unreserved | |

## What the tests did not find

`experiments/large-statements/run.py` sends 34 statements to real nodes. Two still ended a node after the tests passed:

- 15 million elements cast to `text[]`. The factor for text was too small, and the array's encoder asked for 20 bytes an element where it writes 5.
- A result row of 600 MB ended two workers of 1 GB, although every growth was reserved. A buffer that doubles needs three times its old size for a moment, in two contiguous arrays.
  A row is now limited to a tenth of the pool.

## Steps that cannot yield

One call on 30 MB is one step of 60 ms to 1 s. Eight clients of such statements held every compute thread.

| Option | Outcome |
|---|---|
| Resumable kernels | Not built: over 300 overloads, and the operators that copy, hash and encode such a value would remain. |
| Move the query to the background threads | Not built: the starvation floor and a busy machine both bring it back to the foreground, and large light queries would wait there too. |
| Start a spare thread when a step overruns | Not built: the number of threads would follow the clients, at the priority of light queries. |
| A step that is known to be long asks first, and is repeated on a third set of threads with nice 10 | Chosen. Work is charged before it is done, so little is repeated. |

Each fix exposed the next cause. Another tenant's p99 / maximum in ms, beside eight clients for 4 s; one node with four cores and 2 GB,
single runs, idle p99 1.5 to 2.8 ms. Each column includes those before it.

| Statement | Before | Calls in long steps | Rows above 2 MB and collections too; pacing | Room for small queries |
|---|---|---|---|---|
| 8 hashes of 30 MB in `IN` | 1,099 / 1,099 | 7 / 119 | 10 / 16 | 12 / 19 |
| 100 constants of 30 MB | 4,206 / 4,206 | 28 / 2,381 | 10 / 1,721 | 10 / 20 |
| 30 MB to `text[]` | 2,747 / 2,747 | 1,144 / 1,211 | 15 / 1,203 | 9 / 311 |
| 30 MB to `jsonb` | 1,432 / 1,432 | 23 / 924 | 9 / 1,384 | 7 / 9 |
| A result row of 600 MB | 1,145 / 1,145 | 1,419 / 1,419 | 6 / 18 | |

- **The collector.** We expected the threads to be the whole problem. But these steps allocate gigabytes a second, and ZGC then stalled
  every allocating thread, for up to 1.5 s. A long step now first waits for a collection if under 1 GB of the heap is free. No stall remained in these five cases.
- **Admission.** Memory that a query cannot run without had no limit below the pool's, while admission stopped at 80%. Once, the other tenant's query
  waited for its whole queue timeout. Small queries now get 4% beyond what the large ones hold.
- **Safepoints.** The JVM hashes a whole array without one, so digests take 32 kB at a time. We did not measure that by itself.

The `IN` list of eight hashes had been error 54000, because a row could not yield while it filled a dictionary's table of results. It can now.

Beside 300 `count(DISTINCT ...)` calls the collector still stalled, and p99 was about 100 ms. One batch updated all 300 sets [in one step](#many-calls-in-one-step).

## All cases on real processes

Single runs of `experiments/large-statements` on virtual machines, with 2 GB for each node.

| Case | One node | Three workers |
|---|---|---|
| Light queries within 3 times their idle median, beside each of 40 statements | 75% to 99.8%; 52% beside the 300 `DISTINCT` calls | 71% to 99.4% |
| Statements beside which the slowest light query took 350 to 560 ms | 5 | 1 |
| Slowest cancellation of eight clients | 0.3 s | 1.2 s |
| Ten times the input: lateral joins, subqueries, `NOT IN`, join on `OR` | 3.6, 13, 1.1 and 7.8 times as long | 3.4, 8.8, 1.2 and 5.3 |
| Ten times the input: `array_agg` of 20 million rows, which spills | 29 times | 53 times |
| A query of 145 ms beside 24 clients on one thread | 1.2 s | |
| A query of 1 s with a busy process on each core | At most 1.6 s | |
| A query of 23 ms beside 40 stalled aggregations | At most 22 ms | |
| 100 queries with a tenant limit of 2 while workers pause | | All right, and at most 2 seen running |

The shares miss the promise, and we did not find all causes. Lowering the priority of the collector's workers changed them by under 3 points. Stack samples of long
foreground runs showed the join's index build, the sort's passes and the growth of a collection's list. We suspect safepoints that wait for copies of large arrays, and for the slowest queries
the eviction of the light tenant's cache, but verified neither.

The join's steps turned out to be bounded. Of 556,000 build steps of the two-column `NOT IN`, with four clients on three threads, none took over 3.1 ms of CPU time, and 99.9% of the steps over rows under 0.25 ms.
The 54 that lasted over 4 ms were off the CPU for the rest. The sort's passes handle 4,096 rows a step, and were not timed. A collection's list still doubles in one step, but is now copied in pieces of 1 MB so that
a safepoint can intervene; the effect on other queries was not measured.

With cheaper copies of single integers, `array_agg` of 20 million rows takes 4.1 to 6.9 s on a node of 2 GB, which is 17 to 29 times as long as 2 million. With 6 GB it takes 0.5 to 2.4 s, so the excess is the spill and its external sort.

## Many calls in one step

A batch is bounded in rows, but its work also grows with the number of calls. Beside eight clients with 300 `count(DISTINCT event_id + n)` calls, a light query's p99 was 81 ms
on 4 shared cores. A projection now computes at most 65,536 values at once, which also bounds its consumer, and an aggregation advances four DISTINCT inputs in a step.
Together they gave 17 ms, where the idle p99 was 5 ms. They were not timed apart.
