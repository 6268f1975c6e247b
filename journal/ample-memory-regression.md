# A slow start with ample memory, found late

## Problem

All tuning of the fill used data of three times the memory. The in-memory benchmark was not repeated meanwhile, and it had regressed.
200 million rows, four workers of 12 GB on 16 idle cores, empty disks, reuse off, one run each. Light queries a second:

| Time after the start | Commit 138aa1d6 | Commit 0d8e8795 |
|---|---|---|
| 0 to 30 s, 32 clients and a heavy one | 170 | 950 |
| The next 20 s, 64 clients | 674 | 6,423 |
| The next | 1,719 | 7,676 |
| The next | 6,665 | 8,123 |
| The next | 7,622 | 7,747 |
| The next 12 s, with a profiler | 10,699 | |

## Causes

| Observation | Cause | Change |
|---|---|---|
| For 70 s all cores were busy, and each worker had read only 800 MB | Queries scanned extracts until the disk fill had stored their bucket | [Loads into memory come first](cold-rate.md#ample-memory) |
| Then one worker took 97 CPU seconds in 20 s, and the others 56 to 70 | A hot unit stays with its holder until the copies are stored | None. [Spreading it earlier lost](routing-by-unit.md) |

The change rests on a limit of four workers, not on an invariant, and four is also the size of the benchmark's cluster. Each further worker would decode the shared row groups once more, and no other limit was measured.
A load from extracts that is as fast as a local one would replace it.

## Result

At half the size, the first 40 s gave 862 queries a second instead of 273, and 0d8e8795 gave 947.

## Lesson

A redesign for one regime needs the other regime's benchmark in every round, from the first second and not only warm. A table of two warm figures had hidden the ramp.
