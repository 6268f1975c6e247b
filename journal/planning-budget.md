# A budget for planning

## Problem

Four statements could hold all planning threads long after their timeouts. Eight cached plans could fill the heap, because they were weighed before optimization.
Network threads evaluated `md5(repeat('x', 30000001))` to prune with it.

## Sharing the threads

Planning is recursive code that cannot yield. Parking a thread at checkpoints would share time exactly, but each parked statement keeps a thread and its memory, so a bound on them is again a
bound that four statements can fill. Instead a statement starts in a queue with a limit of 50 ms, and restarts in a second queue with two threads of its own if it exceeds that. The restart wastes at most 50 ms.
Both queues are round-robin, and no tenant gets the last thread of either.

Memory is charged where a plan multiplies. Bytes allocated by the thread were rejected as a measure: planning creates far more garbage than it retains.
Finished plans are weighed by walking their records, at an estimated 200 bytes each for the record, its JSON and its compiled form.

## Removing the causes

Seconds for the first execution, one node with 2 threads and 2 GB on a loaded machine, single runs. "Before" already has the spools and the union rule.

| Statement | Before | After | Cause |
|---|---|---|---|
| 20 chained `LEFT JOIN LATERAL ... LIMIT 1` | | 0.5 | Each domain copied the whole chain. An outer input above 24 nodes is now spooled |
| 80 of them | | 0.7 | |
| 20 of them inside a correlated subquery | | 0.2 | A correlated input cannot be spooled, so such a subquery is decorrelated outermost first |
| 20 nested `NOT IN` | | 0.2 | Each level read its subquery twice |
| 200-way `UNION ALL` under 10,000 values | | 1.4 | The list now stays above the union |
| 100 joins under 10,000 values | refused after 16 | 2.1 | The list was copied across every key |
| 150 joins with one test each | refused after 12 | 0.3 | Every test reached every table; now at most 8 do |
| 400 `EXISTS` | refused after 7 | 1.7 | The same |
| 400 correlated scalar subqueries | over 20 | 10.9, then 3.7 | `getOutputs` copied a list at each level; then `findSource` listed the chain's outputs at each step |
| 1,000 windows | heap exhausted | refused in 0.4 | See below |

**The budget missed a case.** Once the other fixes made planning faster, 1,000 windows killed the node within the time limit: subplan sharing kept a canonical copy of
every nested window, 54 million sort keys, and nothing charged them. Only subplans whose shape occurs twice are now copied, and the copies are charged. The plan itself is quadratic, since each sort carries all earlier results, so it is refused.
Explicit charges are only as complete as the search for multiplying steps.

## Constants

Moving all evaluation off the network threads would add a thread hop to each query with `now() - interval`. Coordinators instead evaluate only expressions of at most 64 nodes whose functions
are linear, and skip even those for long strings. Everything else is a filter on the worker.

## Another tenant meanwhile

Milliseconds, p50 / p99 of 300 queries, while eight clients repeat a statement with new text and a timeout of 1 s. The two runs had different machine loads.

| Beside | New shape | Cached shape |
|---|---|---|
| Nothing, first run | 4.1 / 16 | 1.6 / 6.0 |
| 400 subqueries | 3.6 / 49 | 1.7 / 14 |
| 1,000 windows | 2.9 / 18 | 1.3 / 8.1 |
| 8 hashes of 30 MB | 12 / 451 | 10 / 427 |
| Nothing, second run | 3.3 / 6.0 | 1.0 / 2.7 |
| The union | 3.3 / 12 | 1.2 / 4.7 |
| 20 lateral joins | 2.8 / 13 | 1.1 / 4.5 |

One second after the last timeout the node's threads were idle. The hashes occupied both compute threads, because one call on 30 MB is one step.

## Priority

Planning threads had the priority of the network threads, and three of them could take three of four cores for 50 ms at a time. A tenant whose last statement took
over 5 ms, or is in the second queue, now plans on one thread with nice 10. A worker compiles a large plan in a [long step](large-values.md#steps-that-cannot-yield):
400 joins had held a compute thread, because each node lists its output types by walking its inputs.

Beside eight clients, in single runs on four cores, lowering only the second queue moved another tenant's p99 from 13.4 to 10.1 ms (20 lateral joins) and
from 8.4 to 5.7 ms (400 subqueries). The rule of 5 ms raised the share within three times the idle latency from 74% to 83% for the joins.
