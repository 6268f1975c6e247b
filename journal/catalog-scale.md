# A catalog of a million files

The *source sets* of this entry were later replaced by [manifests and file groups](file-groups.md).

## Problem

Planning a light query must take under 1 ms with 1 million files and 3,000 tenants, and a refresh must not disturb queries.
The number that matters for planning is source sets, not files. A million tiny files make about 2,000 sets, but 80 TB at 26 bytes a row make 190,000.

## Pruning

The first version tested every set's bounds. `experiments/catalog/PruningTime.java` prunes one tenant's last 30 days out of 1,000
(median of 4,000 calls, one run, on a busy machine):

| Sets | Each set holds | Linear search | Tree of bounds |
|---|---|---|---|
| 1,000 | All tenants | 22 µs | 5 µs |
| 200,000 | 15 tenants | 24,787 µs | 9 µs |
| 200,000 | All tenants | 37,658 µs | 505 µs |

The last row returns 6,000 sets, so its time is that of building the split.

I considered one list sorted by time with a binary search, and a map from tenant to sets. The first does nothing for files of tenant ranges.
The second needs the tenants of each set, which footers give only as a range. The tree reuses the test that row groups already have,
and prunes on any column that follows tenant or time.

## Refresh

A refresh built a list of all objects and a new map of their states, and compared the maps. Each of those objects lived for seconds,
so the collector copied them in its pauses. Now the listing is streamed, and marks the known entries in place. Only a changed table is assembled again.

`experiments/catalog/run` has 1,002,000 files in 3,000 tenant directories, one node with 8 GB on 6 cores, and 1,000 queries a second
timed from their scheduled send. One run each, side by side on one machine; latency in ms as p50, p99 and maximum:

| | Before | After |
|---|---|---|
| No refresh | 2.6, 11.1, 58 | 1.3, 6.4, 49 |
| A refresh every 5 s, no change | 2.0, 23.2, 83 | 1.3, 4.4, 26 |
| And a new file each second, for a queried tenant | 2.1, 259, 440 | 1.4, 5.4, 80 |

The changes were not timed separately. Both versions start in 30 to 39 s, most of it reading footers.

## A limit on the file count broke stable grouping

Set boundaries depend on hashes of file names so that a new file changes one set (table-sources.md). But tiny files never reached
the weight at which hashes are consulted, and their sets ended at a limit of 1,024 files. One inserted file then moved every later boundary,
and invalidated the cached segments of all later tenants. No test had used files under 40,000 rows. A file now weighs at least 1/512 of a set.

## Memory

The catalog was outside the pool, so enough files would have exhausted the heap. It now reserves 512 bytes for each file, an estimate from the sizes
of its objects, and may take half of the pool. A table that does not fit fails; keeping its old snapshot would hide new rows.

## Slow refreshes

A run on a busy machine had a p99 of 98 ms and snapshots of 30 s (table-refresh.md), 5 s short of their expiry.

**Expiry.** A snapshot ages during its own refresh and the next, which lists twice if it finds a removal. The limit now grows by 3 times the
duration of the last successful refresh. A failed refresh, or pauses that exceed the fixed limit, restore the fixed limit. A higher default
would have delayed the error for every table, and would still have been too low for some.

**Profile.** I expected the refresh to explain the latency. It had 38% of the Java samples, but 39% were planning, on the network threads. Files are packed in the order of
their names (`tenant_id=1199`, `12`, `120`), so many manifests' bounds admit a tenant, and each query tested row groups of all of them.
The search now skips a run of one tenant's row groups in one step. The collector caused no allocation stall.

Single runs on 6 cores with a new file each second, in two series. The first started the new files during the warm-up and recorded a profile.
The second is `experiments/catalog/run` with 40 s of queries before the new files instead of 80.

| Series | Version | p50, p99, maximum in ms | Highest snapshot age |
|---|---|---|---|
| 1 | Before | 1.3, 5.5, 14 | 25 s |
| 1 | No version strings for unchanged files; the map of defects is updated in place | 1.5, 6.9, 28 | 23 s |
| 2 | Before | 1.5, 5.3, 156 | 25 s |
| 2 | Both changes, and runs of row groups are skipped | 0.7, 2.2, 21 | 20 s |

The two changes to the refresh alone gained no more than the noise: its threads had 820 samples against 830. The p99 of 98 ms did not recur with the old code
on quieter cores, where only the p99.9 was high (37 ms, now 4.9). Contention for cores is the likely cause, but I did not test it.

The JDK returns the status change time only in a map of attributes. Those maps were a quarter of all allocation with 200,000 files, and remain.

## Left as it is

A refresh still lists every file. On S3 that is one request for each 1,000 files, in sequence, so a million files take longer than the
refresh interval. Iceberg tables need no listing.
