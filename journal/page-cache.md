# The page cache of the segment store

## Problem

With ZGC and less memory than data, 3.7 of a worker's 8 compute threads [waited for a collection](scale-of-release-0.5.md). Every miss allocated a column that lived long enough to be promoted, and then died.
The disk tier's index held 17 million records, where a worker of the full size needs 75 million.

## Where pages live

The column kernels read `byte[]`. So a page outside the heap has to be copied for each use, unless all kernels are rewritten.

[`experiments/page-memory`](../experiments/page-memory/PageMemory.java) runs three variants through the real cache: ZGC, a heap of 2 GB, a pool of 1.5 GB, pages of 64 to 512 kB with Zipf frequencies,
and one reader that touches every cache line of a page. The store is an array in memory. The figures are CPU microseconds for each of 100,000 uses, on three cores that other processes shared.

| Pages | 1 GB of data: reader; other threads | 6 GB, 17% misses: reader | Other threads | Collections |
|---|---|---|---|---|
| Pooled arrays, read in place | 24; 2 | 35 and 43 | 16 and 15 | 32 and 22 |
| The same, taking arrays up to two sizes larger (chosen) | | 46 and 35 | 16 and 5 | 19 and 8 |
| A new array for each miss | 30; 3 | 51 and 53 | 75 and 72 | 146 and 144 |
| `malloc`, and a copy for each use | 39; 2 | 50 and 44 | 5 and 8 | 1 and 1 |

The last two variants pay one more copy for each miss than they would need. There was one run with 1 GB, and two with 6 GB. A hit with its pin takes 21 to 34 ns.

Pooling removes most of the collector's work, but not all: idle arrays are held weakly, so each collection empties the pool. Native pages remove all of it, and make each hit 60% dearer.
Hits are the common case, and heap pages need no second budget beside `--memory`. Kernels on `MemorySegment` would have both gains; they were not tried. Nor was a heap of 80 GB.

## Eviction

Pages that only scans have used go first. Of the others, the least valuable of 16 goes. The first version took the next 16 of a ring. Pages that are loaded together are neighbors there, so
a sample could consist of frequent pages only; the test of a scan beside a working set showed that. The sample is now random.

## The disk tier

Each object has a sparse file, with a page at its own offset. The manifests have a 64-bit checksum for every page, so reading the page is the lookup: a hole, a torn write and a flipped bit are all misses.
That needs no index, no sync and no recovery. Its costs: a miss in a known file first reads a hole, and eviction takes whole objects.

An append-only log with an index, as in the [earlier tier](disk-tier.md), evicts single pages, but its index grows with them. It was not built again.
