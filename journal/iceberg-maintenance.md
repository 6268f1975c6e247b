# Deletes and compactions without stalls

## Problem

The Iceberg form of the live benchmark deletes a user every minute and compacts every two. It had only been run on one node in a closed loop, whose mean hides short stalls.
On four workers in an open loop, 7 of 66 intervals of 5 s had a p99 between 1.4 and 1.9 s, and the others a median of 4 ms. All of them followed one of those commits.

| Commit | What happened |
|---|---|
| An equality delete | Each worker read the key columns of up to 720 small files and of the tenant's row groups, one manifest after another. That outlasted the 1 s for which a snapshot is held, and then all queries waited. |
| A compaction | Loading 1.2 million rows took about 2 s. After 1 s queries missed the file and read it themselves: 170 to 230 MB in that half minute, where others had 12 to 55. |

## Deletes

| Option | Verdict |
|---|---|
| Compare the keys with cached columns | It reads nothing, but every scan and stream would need the key columns, cached or not. Not built. |
| The coordinator finds the positions | Its memory would hold the bitmaps of all tables, and the refresh would wait for the reads. |
| Workers share the reads, as they share decoding | Chosen. Parts are divided by hash into up to 16 requests, which use the messages and the failover of extracts. |

All manifests of a commit are now resolved together, so their round trips overlap. A part also keeps the deletes of its previous version: a merge during the hold used to make queries of the old snapshot read them all again.

## Compactions

| Option | Verdict |
|---|---|
| Hold the snapshot for longer | It also has appends, which may be 5 s old when the refresh sees them. |
| Refresh more often than the interval, and spend the gain on the hold | It changes what the option means, and what listings cost. |
| List the compaction's inputs instead of its output, together with the later appends | Chosen. A `replace` commit changes no rows, so those files are the current snapshot. |

The output is advised to the workers as a manifest that no scan selects. A part's id does not depend on its manifest, so the switch finds it loaded.
The delay is bounded by a count of refreshes, not only by time. If a writer deletes the inputs at once, a cold query forces refreshes, and reaches the output before its retries end.

A large file had also delayed the small files of the same snapshot by 1.3 s, because one thread loaded both. They now have separate lanes.

## Measurements

Four workers of one thread, 2 million rows at the start, 10,000 new ones a second, S3 with 30 ms of latency, 1,000 queries a second. One run each, on a machine with other load.
Both changes were in one build, but they act on different seconds.

| p99 of the 5 s after | Before | After |
|---|---|---|
| A delete, 90 s after a compaction | 1,501, 750 and 725 ms | 4 and 4 ms; 31 and 545 ms in the next 5 s |
| A compaction | 1,895, 1,493 and 1,476 ms | 45 and 7 ms |
| The whole run | 1,219 ms | 6.5 ms |

No load was late in the interval with 545 ms, and I did not find its cause.
