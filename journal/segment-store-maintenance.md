# Commits, scheduling and garbage in the segment store

## Commits

A commit is a put-if-absent of the next numbered delta. A lease would need a clock or a consensus service, and S3-compatible servers agree on no other conditional request.

A paused writer can recreate a number that the collector has deleted. Checking that the predecessor still exists is not enough: a reader with an older cached version would follow the recreated delta, whose parent id is right.
So readers too check the boundary after reading. Boundaries have a directory of their own, because a long listing of a local directory can miss both the old and the new one.
`ManifestLogTest` switches between three writers, three readers and two collectors at every request, with pauses, failures and lost replies.

## Scheduling

One coordinator derives all work from the catalog and the logs. A call to a worker is repeated every 3 s until it has the result, so a lost message costs one timeout however long the task runs.

| Observation | Change |
|---|---|
| 20 million rows, two workers, S3 with 20 ms of latency: 38% of the largest table was still unindexed after 78 s. A thousand compactions of a few kilobytes held the slots, each for about ten requests in a row. | They have slots of their own. That table was indexed after 39 s, but its files were local in this run, so the figures are not comparable. |
| On 32 machines, the last compactions waited a minute on cores that were 78% idle. A backfill was recognized by the size of level 0, most of which was compacted by then. | It is recognized by the rows since the last flush. |
| Coordinators learn time columns from their own queries, and infer shard keys from statistics. Another column means another log. | The store records the first choice. |
| On those machines, cold queries held 819 of a worker's 964 MB. A task that is refused memory loses its work. | It waits, and keeps each step that is released. |

## Garbage

The collector uses no timestamp of the store, since the benchmark's stand-in reported a constant one and real clocks differ. An object goes when two passes a grace period apart have found no reference, and no task that was running at the first has yet to commit.
A new leader therefore starts that period again. A pass also finds objects that are missing, and then starts a new generation. That indexes everything again for one lost object; repairing one partition is not built.

## S3

| Problem | Change | Result |
|---|---|---|
| One slow reply delayed a query for up to 25 s. | An attempt that is eight times slower than usual is aborted, and resumed at its offset. | Three kinds of slow reply: each query ends within 3.5 s. |
| A healthy link of 1 MB/s failed a scan. | Arriving bytes are progress. | The scan ends. |
| With 75% of requests refused, listings failed for a minute: each page backed off alone, up to 3 s. | The delay follows the share of all replies that refuse. | No query fails in 90 s. |
| Only the first 2 MB of a column chunk were read ahead. | A second window for the rest. | At least two requests in flight. |

A hedged second request would keep the first one's chance, but needs a second buffer and doubles the load of a saturated link. It was not built.

Two wrong guesses. Counting any byte as progress let a reply of one byte in 2 s hold a query for ever, so progress is now 4 kB. And fixed limits for slowness would abort every read of a node whose cores are saturated, so they are relative to its other reads.

With half of all requests refused and 20 files arriving each second, the slowest query without a segment store took 11 s in one run on shared cores, and under 10 s in a later one. Over plain HTTP the SDK hashes each upload, which took 4% of an indexing worker's samples.
