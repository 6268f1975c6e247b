# Time to warm up

The *source sets* of this entry were later replaced by [manifests and file groups](file-groups.md).

Unless stated otherwise, figures are single runs on 3 or 4 cores of a shared machine (load average 5 to 50). The problem is
**partly solved**: several workers on few cores still need about a minute to reach full speed, most of it for compilation.

## Problem

On a quiet machine, four one-thread workers with 100 million rows served 3, 12, 40, 58, 132, 306 and 549 light queries a second in
successive 10 s windows, against about 2,000 when warm. 55% of a worker's profile was in segment loads.

## Policy

Loading only what each query misses never converges with Zipf traffic: the smallest tenant is queried once in 24,000 times. So repeated
misses of a column start a background fill of that column for all of the worker's tenants. In arrival order, where one tenant costs a
pass over the whole set, the first miss streams and the second loads every tenant.

## Changes

These landed together and were measured only together:

- Fills run on a bucket's first owner only. The second owner had doubled the encoding work. Only hot keys now move to other owners.
- Once a fill is due, a miss loads its whole group, instead of decoding row groups for one tenant and again for the fill.
- One fill pass loads all requested columns. The time column is decoded once, and a tenant's own tenant column not at all.
- Wide integers are hashed once for each Parquet dictionary entry, not for each row. Shared string dictionaries store their hashes.
- Runs of source rows are sorted, not rows.

50 million rows, four workers with one thread each, 16 clients, four 10 s runs from cold:

| Build | Queries a second | I/O threads | C2 compiler | Compute threads |
|---|---|---|---|---|
| Before | 1.7, 10.6, 33.4, 63.1 | 106.6 s | 51.6 s | 13.4 s |
| After | 2.8, 12.9, 28.8, 73.8 | 86.3 s | 47.7 s | 15.2 s |
| After, a later build | 1.6, 10.2, 47.0, 108.7 | 75.5 s | 53.3 s | 16.0 s |
| The same with `dontinline` on the loader's outer methods | 2.0, 10.1, 49.6, 182.2 | 77.5 s | 45.1 s | 16.8 s |

I expected load time to halve, and it fell by 19% to 29%. A single-threaded harness that loads one column at a time showed no gain
(739 ns per row before and 809 after, on a machine whose noise exceeded that).

## Second round: where the time goes

I had taken decoding, at an assumed 200 ns a value, for the main cost. Profiles of the first minute on 3 cores and 50 million rows say otherwise:

| Share of all CPU time | Loads (of which ZSTD) | C2 | C1 | Collector | Queries |
|---|---|---|---|---|---|
| One node | 30% (8%) | 22% | 4% | 15% | 18% |
| Four workers | 23% (8%) | 46% | 4% | 8% | 8% |

C2's time is spread over 770 methods; the largest has 6%, and all of storage a quarter. With four one-thread workers on 20 million rows, C2 took 81 and 87 s.
It took 54 s with `MaxInlineLevel=5 FreqInlineSize=100 InlineSmallCode=800`, 74 s without loop optimizations, and 43 s with ten times higher thresholds, which delayed
full speed. `MaxTenuringThreshold=1` and `CICompilerCount=2` changed nothing. See [jvm-options.md](jvm-options.md).

### Cost of a load

One thread loads the 14 columns of 20 million events, one column at a time, after a first round for the compiler. CPU nanoseconds per row, on a machine
whose load moved them by 20% or more:

| Files | Before | After | page_path before | After |
|---|---|---|---|---|
| Sorted | 479 | 396 | 207 | 136 |
| Arrival order | 930, 813 | 565 | 454, 356 | 160 |

The roofline is decompression, about 100 ns a row, plus an estimated 3 ns a value and 25 ns to intern page_path: 170 ns. Loads are 2.3 and 3.3 times above it.
The rest is interning, zeroing of the staging arrays, and scattering rows to their segments, none above a quarter.

| Change | Its own gain |
|---|---|
| Touch a batch's strings in a loop without branches before hashing them | Hashing with its cache misses fell from 23% to 9% of the arrival-order profile. |
| No list of used entries for a column without dictionary pages | 7.5% to 3.9% of that profile. |
| Order rows by their rank in a bitmap, not through a table or a sort | None: the cost is the random write, which remains. Kept because it replaces two algorithms. |
| Rebuild a plain column only if *another* table refers to it | Six workers read 713 MB of 660 MB of files instead of 778 MB. The first load of each repeating column had run twice. |
| Reuse page buffers across files | Allocation fell from 36% to 10% of a stream's profile, and decompression rose from 35% to 51%. |
| Skip values without decoding them; touch 64-bit entries before hashing; size entry arrays at once | Not measured by themselves. |

Before buffers were reused, a compiled stream of seven columns for one tenant took 64 to 110 ns a row, and DuckDB 61 on one thread.

## Stream first, load afterwards

A cold tenant query now streams, which prunes by time and uses all I/O threads, and its load follows in the background. Streams share no work, so with more than
four cold scans a query waits for the load as before.

**Wrong guess.** I expected one background thread to be harmless. During the 14 first runs, fills took 25% of the CPU samples and the streams 10%, and their
collections paused the streams. Fills now wait until 32 scans have been cold or none has for 2 s. On the noisy machine the geometric mean did not move beyond the noise.

Coordinators now spread a hot column to all workers and source sets. That is what loads new files and new workers ahead. I expected it to shorten the ramp on sorted files too, and it did not.

A quiet machine, 4 cores for the engine, 50 million rows, G1, medians of three starts. "After" includes other changes of the same day, and neither the reuse of buffers nor reduced inlining.

| Files | Build | First run of 14 light queries over DuckDB's, geometric mean | Slowest | Queries/s in six runs of 10 s |
|---|---|---|---|---|
| Sorted | Before | 1.8 | 0.8 s | 72, 4,513, 6,253, 6,347, 6,209, 5,935 |
| | After | 1.9 | 0.8 s | 62, 3,750, 5,448, 5,963, 6,348, 5,968 |
| Arrival order | Before | 5.5 | 6.4 s | 3, 118, 4,346, 6,002, 6,534, 6,645 |
| | After | 2.3 | 0.7 s | 3, 2,488, 5,445, 5,748, 5,820, 6,578 |
| 5,000 files | Before | 0.85 | 3.9 s | 3, 41, 4,222, 5,397, 6,177, 6,646 |
| | After | 0.47 | 0.8 s | 2, 1,380, 3,411, 3,770, 4,044, 4,888 |
| Sorted, four workers | Before | 3.1 | 1.2 s | 5, 42, 408, 1,705, 3,696, 4,831 |
| | After | 2.8 | 1.9 s | 4, 40, 223, 1,008, 2,311, 3,865 |

On 5,000 files two of the three starts climbed slowly, and the third reached 6,405. I did not find the cause; a repetition on 20 million rows showed no reads after the loads.
Four workers got slower, probably because second owners now load too and streams are more code to compile. I did not separate the two.

To separate the JVM's share, a node first served 30 s of load and then ran the 14 queries on copies of the tables under other names. With 20 million rows on 3 cores, the
geometric mean was 0.87 on sorted files and 1.26 in arrival order, against 2.4 to 3.0 on a new process.

## Light queries beside a cold scan of S3

With 6.5 GB of files behind 30 ms and a 2 GB worker on 4 cores, 70.5% and 94.6% of cached light requests stayed within 3 times their idle latency, and 99.2% without the scan.
Another cluster ran on the same cores: in 25 s of the second run they were 94% busy, and this worker used 50% of them. Of its 50 s of CPU time, I/O threads took 18 s, the
virtual threads that fetch from S3 10 s, light queries 14 s and the heavy query's operators 2 s. So over 90% of a cold scan's CPU time is spent outside the idle scheduling
class that protects light queries from heavy ones, and is not charged to the query. Moving it there is the untried fix.

With G1 and 600 MB, the same test had 3 s of pauses in about 70 s, among them seven full collections of 0.1 s.

## What remains

- **The first query of a process** takes 0.7 to 0.9 s against DuckDB's 20 ms, and each new kind of operator adds 20 to 50 ms: classes, lambdas and the native ZSTD library
  are loaded on first use. A node that ran sample queries before it reports ready would hide that. It is not built.
- **Cold scans of all tenants load** what fits in memory, which costs more than streaming it. On a new node with 3 cores and 20 million rows, three heavy queries in a row took 9.6, 3.5
  and 0.8 times DuckDB's time on sorted files. Streaming them first would make their second run the slow one.
- **Shared row groups.** In sorted files, four workers each decompress most row groups of small tenants. That is at most the 8% above, so [slices](slices.md) are not used there.
- **One thread for each set.** A set in arrival order is loaded by one thread, and under load its first queries wait 10 s or more.
