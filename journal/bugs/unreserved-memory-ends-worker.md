# Any memory without a reservation could end a worker

- **Found by.** A model that tested the system independently found 11 statements or loads that exhausted a worker's heap, each through another incomplete estimate.
- **Symptom.** The worker exited with `OutOfMemoryError`, and often the worker of the retry did too.
- **Cause.** Every decision relied on the pool's ledger. Nothing read the real heap.
- **Fix.** `HeapGuard` (docs/memory.md). Steps call it through `AllocationMeter`. It collects the heap when that is nearly full and the ledger does not explain it, then evicts caches, and then fails the attempt that has allocated the most.
- **Test.** `HeapGuardTest`, and `JvmHeapTest` on real heaps of each collector.

## What it stops by itself

Commit afe598a6 with only the guard, and without the fix of any cause, passes 10 of the 11 scripts that end a worker.

| Cause | Failed attempts | Evictions |
|---|---|---|
| A collection of a long constant | 5 | 0 |
| An exported array of padded text | 5 | 0 |
| Buffers of the first batch | 6 | 0 |
| A generated filter | 2 | 1 |
| Many partitions of wide rows | 3 | 1 |
| An array of percentiles | 5 | 0 |
| States of a sliding window | 5 | 5 |
| `max_by` over a window | 5 | 0 |
| Wide Parquet exports | 27 | 1 |
| Cached states that retain parameters | 0 | 19 |
| Recurring fragments that retain parameters | The worker still ends | 0 |

The last memory belongs to no attempt and no cache. The scripts that end a coordinator or leak native memory are outside the guard's scope, and were not run.

## False alarms and cost

With and without the guard, afe598a6 answers the same largest statement on 256 MB in two series: 38 percentiles of 1 MB strings, in steps of 2, and `max_by` over 30 rows.
An attempt whose live data needs the last 32nd of the heap can still fail although it would have fitted.

The production benchmark ran its phases `COLD` and `MIXED` on 25 million rows (0.69 GB), with one worker on three busy cores. The guard evicted nothing and failed nothing.

| Worker | Queries | Errors | Collections by the guard |
|---|---|---|---|
| 230 MB, serial | 327 | 0 | 22 |
| 600 MB, parallel | 25,008 | 0 | 20 |
| 2 GB, ZGC | 2,039 | 0 | 4 |

Those collections found garbage in the old generation. Each run and each step of an operator also reads its thread's allocated bytes. The effect on throughput was not measured.

## Failed attempts

- The first version collected only when a 32nd was free, and stopped 8 of the 11. Messages of 2 MB, which no step decodes, then filled the rest beside the cached states. It also lacked the check for each column of a Parquet export, which was added for that script.
