# The memory cap

All runs: three workers with `--memory 256MB` (a pool of 174 MB) and 2 threads each, on 12 cores that other programs kept saturated. Sizes and outcomes are
reliable; times are not.

## Problem

A reservation is only a number. The cap holds if everything large has one, made before the allocation and kept for as long as the object is reachable.
With the serial collector about 35 MB of the old generation is left beside a full pool, so any omission ends the node. `bench cap` was written to find them.

## What it and a reading of the code found

| Omission | Evidence | Change |
|---|---|---|
| A scan's last run referred to its closed stream, through a lambda that captured `this` | Eight heavy queries on 512 MB row groups: OutOfMemoryError. In the heap dump, closed streams held 70 MB of Zstandard windows and dictionaries. | The lambda captures only the budget. A closed scan also keeps its reservation until its last read ends. The largest live heap fell from 247 to 190 MB. |
| Evaluators reserved their buffers after a batch | `repeat(x, 320)` of 2,048 rows allocates 20 MB for each node of the expression | Slices, below |
| The queue and plan cache had budgets beside the pool | On a node with both roles they add up to more than the heap | They are pinned in the pool |
| Regular expression workspaces, Iceberg delete files, the block lists of spill files | Up to 16 MB for each call; unbounded; 40 bytes for each block | Reserved |
| An account took an eighth more than it needed, also from the headroom | With `--max-query-memory 40MB`, 5 of 50 runs failed instead of spilling: two such steps pass from 30 to 38 MB | Slack stops at the spill line, and is 32 kB for required memory |
| State could fill the pool beside cache entries that were being loaded or read | TPC-H q10 alone failed with 53200 while it held 89 MB: the spill got no buffers | State and caches leave a tenth of the pool, at most 64 MB. The TPC-H check then needed no retry. |

Wrong guess: I first blamed the OutOfMemoryError on the Zstandard window, which I believed grew to 8 MB against 4 MB reserved. The dump showed 3.9 MB.

## Slices

Functions had limits for a batch, 32 MB and about a second. They made an error depend on how rows happened to be batched, and a cancellation wait for that second.

| Option | Verdict |
|---|---|
| Kernels that stop and resume | Every kernel would carry state, which is what the driver exists to avoid. Not built. |
| Start with small batches and grow | Every light query would pay. Not built. |
| Throw at 512 kB or 5 ms, and repeat with a quarter of the rows | Built. Ordinary batches pay one comparison where a buffer grows. |

Evaluators are discarded after a throw, because their caches may be half filled. Each failure doubles the wait before the slice grows again, so a dictionary's
cached results are lost only a few times.

Cancelling a costly `regexp_replace` took 815 ms at the median before, and 40 ms after, on the same loaded cores. A `LIKE` with a pattern of 400 characters over
3 kB strings failed with 54000 before, and now runs.
