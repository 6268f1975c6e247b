# The simulator

## Problem

Deadlocks, lost wake-ups and leaks need a particular order of messages, and on real threads a failure does not repeat.

## Design

The clock, network, disk, I/O pool and scheduler threads are injected, so the real coordinator, worker, exchange and operator code runs on one thread under a seed.
A turn is atomic. That excludes data races, which the tests on real threads have to find. The simulator also counts reservations and not the heap, so it missed
the unreserved buffers in [memory-cap.md](memory-cap.md).

## Runs

| Scenario | Seeds | Cost of a seed | Failures |
|---|---|---|---|
| 15 statements, 7 faults | 100,000 | 33 ms of one thread | None |
| With 4 statements of 1.5 kB strings, so that more seeds spill | 1,500 | 79 ms, with compilation | 10, all 53200 in an 8 MB pool |
| With one-way cuts, delay, coordinator crashes and damaged spill files | 37,500 | 59 ms | 1 |
| The same with the corrected checker | 100,000 | About 60 ms | None |

The ten are real: up to four queries with eight partitions hold more than 8 MB in batches and spill buffers alone. The smallest real pool is 30 MB. I kept
the statements, because they exercise the release of a failed attempt, and the checker accepts 53200 only in those seeds.

The one was a gap in the checker. A damaged spill file caused a retry after rows of an unordered result had left, and the new attempt spilled at other points, so the
result could not resume. The query failed with the documented 40001, which the checker knew only for node faults.
