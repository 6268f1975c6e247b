# Admission and reads of ranges

Continued in [paged-reads.md](paged-reads.md).

## Problem

With 200 million rows and 2 GB, a node kept 45% of its speed in memory ([disk-tier.md](disk-tier.md)). The aim is 60%. One node on 4 cores of a virtual machine, 16 clients, no reuse of results, single runs.

With the best contents, 1.25 GB of cache would leave misses of 0.6 MB a query, which take 0.15 ms to read, verify and copy, beside 1.6 ms of work. The reads were near that.
The loss was the collector, with a quarter of the CPU time, and its pauses. Columns from disk lived until memory pressure found them, which was long enough to be copied and promoted.

| Build | G1, 2,040 MB | ZGC, 2 GB | In memory | Collector's share with G1 | Read for each query |
|---|---|---|---|---|---|
| Before | 950 | | 1,850 | 23% | 0.7 MB |
| Admission for each column, when memory is needed | 850 | 800 | | 23% | 0.7 MB |
| Admission right after the scan | 870 | | 1,880 | 15% | 0.9 MB |
| The same, with less inlining | 1,100 | | 2,270 | 16% | 0.85 MB |
| Reads of ranges, and dictionaries admitted by themselves | 1,650 | 1,170 | 2,670 | 9% | 0.6 MB |

Queries also became faster between the rows, so compare within a row. The second row was a **wrong guess**: what is rejected matters less than when. The third halved the collector's work and lost the gain again, because
it leaves a tenth of the pool free.

## Ranges

A column that would not be admitted no longer enters the cache. The scan finds its rows in the time column, and reads the head of the column's record and then the pages of those rows. The result keeps the segment's row
numbers, with an offset into its array, so it combines with cached columns and masks without a copy. Dashboard queries cover 60% of the weekly segments that they touch; longer segments gain more.

A dictionary used to leave memory with its last segment, although misses need it about five times as often as any one week. It now has a frequency of its own. I measured the two changes only together.

## Collected or reused pages

Pages outside the heap would save their allocation and collection, and nothing else. To measure that without changing every kernel, [a patch](../experiments/recycled-columns/recycle.patch) reuses the arrays of transient columns.

| | Collected | Reused |
|---|---|---|
| ZGC, two alternating runs | 1,180, 1,130 | 1,270, 1,130 |
| G1, one run | 1,510 | 1,750 |

The same build without reuse had served 1,650 with G1 earlier, so the gain is between nothing and 15%. I kept collected arrays: vectors decode lazily, and a reader that outlives its run would get another tenant's codes instead of an error.

## Not built

Codes of fewer bits. From the columns' ranges, they would make the dashboard's events about a quarter smaller, and most of that is in columns of one byte that few queries read. That is a fifth to a half fewer bytes for misses that now take 14% of the CPU time, at a cost in every cached scan. This is an estimate.

## What did not help with ZGC

Identical runs differed by 15% within ten minutes, and none of these exceeded that.

| Variant | Queries a second | Read for each query |
|---|---|---|
| The cache fills 85% to 90% of the pool, two runs | 1,540, 1,320 | 0.58 MB |
| 70% to 74% | 1,590 | 0.83 MB |
| 90% to 94% | 1,630 | 0.53 MB |
| A fixed cost of a miss of 12 KB instead of 64 KB | 1,240 | 0.58 MB |
| A miss does not admit all of a scan's readers; two alternating runs | 1,250, 1,250 against 1,270, 1,330 | |

Half as many bytes again cost nothing there, so fewer bytes would not gain much either.

## What remains

- **ZGC with 2 GB** has 560 MB of free heap. It collects without a pause between cycles, allocations stall, and it takes 17% of the CPU time, mostly to mark the million objects that any node has.
- **Without the kernel's page cache**, emptied five times a second, G1 serves 890. A query's reads then take 1.1 ms of CPU time instead of 0.3 ms. Twice as many I/O threads served 830.

## Build 5a65a026

The last 20 s of alternating runs, queries a second. No sampled answer was wrong. **The aim of 60% is missed** narrowly with ZGC.

| Rows and memory | Small memory | In memory |
|---|---|---|
| 200 million, 2 GB, ZGC | 1,008, 1,385, 1,583 | 2,248, 2,333, 2,686 |
| The same without the page cache | 830 | 2,686 |
| 200 million, 1,800 MB, G1 | 1,640 | 2,686 |
| 300 million, 3 GB, ZGC | 835, 837 | 1,343, 1,525 |

From an empty disk, those rates take 95 and 125 s to reach.

**Unsorted files do not settle.** I ran `billing`, 50 million rows, in 2 GB only once, on a build from 20 minutes earlier, with reuse of results. It served 13 queries a second over 150 s, without errors or wrong answers,
and read 25 GB of 2.3 GB of files. Of its 53 file groups, 6 existed after 130 s and 24 after 150 s. I guess that groups are evicted under the pressure of loads and are formed anew, which voids their records
on disk, or that loads are refused and stream. I have no profile of it.
