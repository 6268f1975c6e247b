# Where the time goes on 32 machines, with the segment store

## Questions

One machine cannot show these, because its processes share cores, memory bandwidth and a network without latency.

1. Does admission on the coordinator keep the rate under overload, where [release 0.5.0](scale-of-release-0.5.md) fell from 200 to 117 queries a second?
2. How long do 32 workers take to index 124 GB into the segment store, and what do they wait for?
3. Which reasons make up the critical path of the slowest light queries, and of the heavy ones?

## Method

[The fleet benchmark](../docs/benchmarks.md#the-fleet-benchmark): 32 workers of 2 cores and 1,250 MB, two coordinators, and 5.1 billion rows (about 120 GB) with seed 4127. Twenty-four machines of 4 cores served the objects, and were 72% idle in the first run.
Each figure is from **one run**, and the commits did not alternate. Steal time was 2 to 11%. For commits 71c01e16 and 6c503152, all 14 light queries of a divided and a small tenant equal DuckDB's answers, and the three heavy queries have the same checksums in both. The timed answers were not checked.

The column of release 0.5.0 is from [other machines and another seed](scale-of-release-0.5.md), whose workers also served the objects. So the differences include that change and the machines' noise.

| | Release 0.5.0 | 4a92115f: store, admission, holders | 71c01e16: credit, codes, large reads | 9008f78a: fewer false slow workers | 6c503152: bounded streams, loaded arrivals | Limit |
|---|---|---|---|---|---|---|
| Until 99% is indexed; compacted, s | Fill: 807 | 301; 392, beside queries | 165; 217, without queries | | **155; 183**, beside queries | 110 |
| Queries in the first minute, a second; without a reply in 120 s | 1.6; 12 | 0.5; 27 | | | 2.1; 0 | |
| `LIGHT`: a second; p99, s | 200; 2.9 | 515; 0.76 | 428; 0.82 | 483; 0.79 | **454; 0.84** | 8,000 |
| `SATURATED` | 117; 24 | 421; 9.2 | | 547; 8.0 | **649; 4.7** | 8,000 |
| `REUSE` | 274 and 305; 1.7 to 2.4 | 402; 1.2, at nice 1 | | 538; 0.74 | **592; 0.65** | |
| `MIXED` | 182; 2.8 | 181; 1.6, at nice 1 | | | **306; 0.94** | |
| The three heavy queries alone, s | 85, 52, 59 | | 26, 22, 21 | | **24, 13, 34** | 9 to 16 |

The limits are counted as for the release. The last heavy query of 6c503152 had four attempts without any fault, which took 41% of its time; their cause was not traced. One heavy query ended within `MIXED`, after 87 s.

With empty disks and a filled store, 9008f78a read no Parquet, and answered 316 queries a second in its second minute, 65% of its warm rate. Its first minute is invalid, because the load started before one coordinator.

## Commit 6c503152

Half of the workers had written 99% of their bytes after 164 s, 90% after 169 s and the last after 181 s. They read 136 GB of Parquet, the first minute's queries included, and wrote 232 GB.

| Percent of the workers' cores | Indexing | Last compactions | `LIGHT` | `SATURATED` | `MIXED` | `heavy_page_reach` |
|---|---|---|---|---|---|---|
| Computing queries | 3 | 0 | 35 | 44 | 30 | 27 |
| Indexing and compaction | 31 | 14 | 0 | 0 | 0 | 0 |
| Requests to the store, disk reads and spills | 8 | 3 | 5 | 9 | 13 | 5 |
| Network and control threads | 2 | 1 | 7 | 7 | 6 | 7 |
| Compilers and collector | 12 | 3 | 10 | 9 | 10 | 6 |
| Outside the node: tunnel, gateway and sampler | 23 | 14 | 13 | 15 | 16 | 17 |
| Stolen | 8 | 3 | 2 | 5 | 3 | 7 |
| **Idle** | **12** | **61** | **28** | **10** | **20** | **31** |

| Light queries, as the coordinators timed them | Typical, ms | Slowest 1%, median ms | Their mean CPU time, ms | Their critical path |
|---|---|---|---|---|
| `LIGHT` | 20 | 1,142 | 1,300 | Network 39%, run queue 32%, without a core 16% |
| `SATURATED` | 35 | 9,491 | 913 | Admission 86% |
| `MIXED` | 40 | 1,186 | 967 | Network 53%, run queue 15%, without a core 11% |

In this commit, "network" also has the wait for a stream's acknowledgement, which overlaps other work. Commit 6eefa2db corrects that, and has not run on these machines.

The last ones are last because they have more work: the slowest 1% of `LIGHT` cover 69 million rows, and no worker was the slowest for over a tenth of them. The last 28 s of the build follow the last indexed file: the busiest worker is 80% busy with compaction and the median 33%, because only its owner compacts a partition.

## What failed

| Attempt | Result |
|---|---|
| Prefetching level 0 during the build | 79 MB a second on a worker, over half of all its bytes, for objects that compaction replaced within a minute |
| Streaming unindexed files on the owner of each key range | 398 GB of Parquet read when 68 GB had been indexed |
| Network threads at nice 1 instead of 10, alternately on the same processes | 496, 445 and 529 queries a second against 542, 541 and 532. They stay at 10. |

## What stands in the way

- **CPU time for each query.** The machines now mostly compute. A light query takes 56 ms for 7.8 million rows, which is 7 ns a row against the kernels' 1. Reuse removes 77% of the rows and 41% of that time.
- **Messages.** Network threads and the tunnel take a fifth of the cores for 8 MB a second on each worker, so their cost follows packets.
- **Memory.** A worker reads 144 to 330 MB a second from its disk tier.
- **Arrivals and heavy queries.** Beside them, small queries spend 55% of their time on storage, and the rate halves.
- **Admission.** In `SATURATED`, queries of 100,000 to a million rows have a p99 of 4.4 s, and the widest wait for up to 36 s.
- **The first minute.** Queries under 100,000 rows have a p99 of 4.6 s beside indexing, and those of up to a million rows 24 s.
