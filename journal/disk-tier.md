# Data that exceeds memory

Continued in [range-reads.md](range-reads.md) and [write-behind.md](write-behind.md).

## Problem

With 200 million rows and 2 GB, a node on 4 cores kept an eighth of its speed. The disk tier held each column with a dictionary of its own, so every miss hashed its values again and copied the tenant's dictionary.

The cached form of these rows is 6 GB. The largest tenant takes 0.6 GB, and a miss costs about 0.8 MB for each query on average. At the memory's copy speed that would be 0.2 ms beside 2 ms of work.

## Keeping the codes

A stored column keeps the codes of its tenant's dictionary, so the dictionary has to survive eviction and restarts with the same codes. It is stored as a chain of increments. The danger is a chain that
is cut and then grows differently, which would give old columns wrong values with right checksums. So each column names a hash of all entries that it may use, and is valid only if the dictionary has that hash.

One file for each segment became a log of large files with a table of fixed size as its index. The unit of a read is one column of one segment. I did not build smaller pages: a query's range covers
about 60% of the segments that it touches, so they would save 40% of the bytes.

## Measurements

One node on 4 cores of a virtual machine, 16 clients, the last 35 s of single runs. The log was in the kernel's page cache. With 12 GB the same machine served 1,700 to 1,950 queries a second.

| Build | 2 GB, ZGC | 2,040 MB, G1 |
|---|---|---|
| The log; the least frequent segment is evicted | 590 | 900 |
| Also: admission by frequency, eviction of single columns, pooled large buffers | 665 | 1,220 |

I measured those three changes only together. The collector decides more than they do. ZGC took 25 to 30% of the CPU, because the cache keeps the heap three quarters full and replaces
500 MB of it a second. With G1 the profile is 55% queries, 22% collector and 14% I/O threads. Pages that are reused instead of collected would remove most of the rest; that needs operators that read off-heap or paged arrays.

The last build served 965 with G1, against 2,150 in memory: 45%, where the aim is half. With the kernel's page cache dropped continuously it served 490.
I do not know why it is below the 1,220 above.

## Failures

- **The index forgot records.** Its sets had 8 slots, and at 60% load a tenth of them overflowed. The oldest record of a set is often the start of a dictionary's chain, which invalidates all of that tenant's columns.
  A node with a complete log still read 0.7 to 2.4 GB of Parquet in 70 s. Sets now have 64 slots. The table above is from before that.
- **The format changed without its version.** Dictionaries are written with `BatchCodec`, which was changed for exchanges. A newer build then misread an older log, whose checksums were right. A test now ties the version to the encoding.
- **Merges lost their inputs.** A merge first loaded all that its inputs lacked. Under memory pressure those segments were evicted again before their turn, so queries decoded the merged group from its files: 20 MB/s
  for 0.4 MB/s of arrivals. Each bucket is now read and pinned right before it is merged.

## Tenants that exceed a worker

A hot tenant's queries go to all workers, so each reads all of it from disk. I tried a placement key for each of such a tenant's manifests (commit "Give a tenant that exceeds a worker's memory a key for each manifest").
On eight workers of 384 MB that shared 7 cores, with only the largest tenant's queries, it served 23 queries a second after two minutes, against 25 without it. Neither had reached a steady state, and their disks of 1 GB were full.

Shards by the hash of a key were not built. They put every query of the tenant on all shards, and pay only if the planner keeps joins and DISTINCT on that key local.
