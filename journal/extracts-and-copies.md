# Decoding each row group once, and copying segments

Continued in [disk-fill.md](disk-fill.md), which replaces the passes for the disk tier.

All figures are single runs on a shared virtual machine whose load average was 20 to 100, so only the byte counts are precise. Unless stated otherwise: 92 million dashboard events
in six sorted files (2.66 GB), 4 one-thread workers of 220 MB on 4 cores, empty disks, 16 closed-loop light clients.

## Problem

Every owner of a tenant in a row group decoded it, once for each shard, and second owners did so again. Release 0d8e8795 had read the data 5 times after 95 s and 15 times after 360 s,
and had not finished. Its disk tiers, of 3.3 times the data, were full after about 200 s.

## Options

| Design | Verdict |
|---|---|
| Use the earlier extracts for sorted files too | Not built. They kept a chunk as flat vectors in memory for 4 to 8 s, but misses ask for one chunk minutes apart. |
| The decoder pushes rows to their owners | Not built. It needs the placement map at the decoder, and a pull for every lost message anyway. |
| Share the compressed bytes | Not built. It reads the source once, but every worker still decodes. |
| The decoder encodes all buckets, and spools them to disk until they are pulled | Chosen. It is a shuffle through files, so workers need no common schedule. |
| Second owners copy disk records and dictionary chains, from one writer | Not built. Both owners append arriving values and merge files on their own, so chains would fork constantly, and a worker's groups cannot equal those of all its first owners. |
| Second owners import self-contained segments | Chosen. Columns without a dictionary are copied as bytes. The others carry the entries that they use, and the receiver adopts those as it does after decoding. No fork can exist, the holder may have other groups, and extracts have the same format. |

## Steps

| Build | Source reads | Finding |
|---|---|---|
| First version | 3.2 times after 100 s | Each chunk reread its footer, since the footer cache empties under pressure. |
| Chunks use the open footer of the worker's group | 1.8 after 70 s | Decoding four row groups of all columns exceeded the limit, after which the group read its files directly. |
| One column at a time | 1.9 after 120 s | An exhausted pool evicted the small indexes of spooled chunks. |
| Spooled chunks are pinned | 1.13 after 130 s, first copy only | Loads ahead waited for peers on the only background I/O thread. |
| Their own threads | 1.05 after 120 s, then 4.1 after 330 s | Columns became unreadable as the second copies completed. I attributed that to the disk tier's index, which forgets its oldest records, the dictionaries; doubling it ended the symptom. Large loads also starved for 53 s. |
| Loads ahead fetch before they claim segments, and fetch what any segment lacks | 1.30 after 200 s | After misses had loaded some columns, a pass had made one round trip for each column. The first copy took 100 s instead of 135. |
| Passes store the time column; reads from disk [wait for memory](range-reads.md) | **1.15** after 300 s, 5.4 GB on disk | A holder without the time column had refused its copies. |

| Queries a second | 0 s | 30 | 60 | 90 | 120 | 180 | 270 | Slowest query |
|---|---|---|---|---|---|---|---|---|
| 0d8e8795 | 7 | 25 | 72 | 50 | 212 | 80 | 275 | 62 s |
| The last build, which also has faster disk reads and aggregation | 7 | 19 | 91 | 313 | 504 | 689 | 829 | 36 s |

## Other cases

| Case | Result |
|---|---|
| 8 workers of 220 MB, which got about 2 cores together | 1.62 times the data after 330 s, with about one copy stored. Workers were suspected 110 times, which moves their chunks to other decoders. The slowest query took 103 s. |
| The same six files, each in the order of time | **Did not converge**, unlike [later runs](#files-in-arrival-order). About 0.9 times the data after 80 s, but over 3 times after 180 s, at 2 queries a second. Most later reads were streams on one worker. The first map has no shards, and a later one divides the largest tenant, which decodes its files again. Evicting file groups last did not help. The disk tier's index may have overflowed; that was not checked. |
| 20 arriving files a second, a killed and then a replaced worker | Throughput collapsed, and the replacement was not ready after 130 s. The runs had the leak described below, or empty disks, so the share of copied bytes remains unmeasured. |

## Files in arrival order

The continuing reads did not recur at 332fc62b, on other data: 40 million events after `bench rewrite --file-rows 4000000`, with each file linked twice (80 million events, 2.54 GB).
The six large files concatenate the same rows. Each row is one `bench run` without reuse of partial results, and no answer was checked. Flight Recorder recorded the exceptions of 332fc62b.

| Files | Build | Source reads | Finished queries | Final queries a second | Slowest query |
|---|---|---|---|---|---|
| 20 of 4 million rows | 0d8e8795 | 28.9 times after 172 s, rising linearly | 551 after 172 s | 3 | Not measured |
| The same | 332fc62b | **0.99** after 205 s | 1,012 after 93 s; 58,089 after 174 s | 1,030 | 49 s |
| 6 of 12 or 16 million rows | 0d8e8795 | 8.7 after 91 s, when the run was stopped | 232 after 91 s | Not measured | Not measured |
| The same | 332fc62b | **1.04** after 175 s | 302 after 93 s; 25,017 after 175 s | 510 | 97 s |

The start is still slow: at most 12 queries a second for the first 70 to 80 s. Thread dumps near 100 s show loads that wait for peers, and no streams.

The cause of the earlier failure is **not established**, since its build and data were not run again:

- An overflow of the disk tier's record index, which has been fixed since, is consistent with these runs.
- A later division into shards remains untested. Both runs planned a map after about 50 s that changed 7 or 10 units. It became active 63 or 77 s later, with about 0.05 times the data read meanwhile
  in the run whose first pass had ended. But every map had 256 units, so no tenant was divided.
- My guess was that large files alone cause it. `SegmentLoader.loadSegments` refuses a load whose scratch memory exceeds half the pool, 77 MB here, and the scan then streams the whole file.
  At 55 bytes a row that is 1.40 million rows of one tenant in one group. The largest tenant had 1.39 million in the largest file, and the run converged. A slightly larger tenant
  might still cause the earlier streams on one worker.

Next, repeat this with a tenant above that limit, and with one that gets divided.

## Roofline

A load needs about [170 ns a row](cold-loads.md#cost-of-a-load), and a copy an estimated 40 for hashing entries and moving 29 bytes. For 107 million rows in all tables that is 22 core-seconds, or 6 s here.
Writing two copies and the spool, about 9 GB, takes 9 s at 1 GB/s. With clients for only the first 40 s, both copies were complete after 151 s and 389 core-seconds, with 0.99 times the data read: **6% of the roofline**.
The collector took 93 of those seconds. In profiles, the compilers take 43% of the first half minute and about 20% later, the decoders 20 to 40%, and building segments 15%.
Copying reads 4 bytes for each that it writes, probably because both sides restore whole dictionaries for every group.

## Missed: no wait of 10 s

The slowest queries belong to the largest tenants: 1.4 s of their own CPU time in 33 s. One shard of one file needs a third of such a pool to load, so these loads run one at a time, and each waits for
decoders that are not compiled yet. Not tried: letting a deferred load start its decoders, and loading only a query's time range.

## Arrivals

- The first arrival loaded every older group that a scan or a pass had formed, with all recently used columns. Each merge also completed its largest input from the files. Neither happens now.
- A merge lost every stored column of a bucket if one was missing, and all of them if the group had been evicted.
- The first version kept evicted chunks reachable from their timers, which ran late on busy I/O threads. With 20 small files a second and a killed worker, all four workers ran out of heap.

## Warm-up

A worker got queries after 2 minutes, and a map became active after 10. Both timeouts now count only time without progress. Routing unit by unit was not built: passes go manifest by manifest,
which keeps spooled chunks short-lived, so all units of a worker complete together.

## Next

1. Small groups are only in memory. Under pressure their reloads open hundreds of files, which causes more pressure. Store those with many files.
2. Copy unit by unit, across all groups, so that each dictionary is restored and hashed once. Routing can then follow units.
3. Let coordinators decide file groups, so that second owners copy merged groups instead of merging.
4. Let scans that exceed the pool use copies and extracts, instead of streaming. Charge a decoder's CPU time to the query.
5. Values of deleted rows: mark a tenant's dictionaries when a group loses parts, start a generation, encode its stored columns again, and erase the old chain. Pace that by its cost, since compaction removes files
   constantly. The generation and the marks must be stored, because a restart resets both. Overwriting unused entries in place would be cheaper, but one overlooked column would return wrong values.
