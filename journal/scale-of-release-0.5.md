# Where the time goes in release 0.5.0, on 1 to 200 machines

Commit b0130b14. These measurements led to the segment store and to the redesign of admission, exchanges and liveness.
The stand-in for S3 then kept each object on the worker that had written it.

## 1. The fleet benchmark

[The fleet benchmark](../docs/benchmarks.md#the-fleet-benchmark) runs the main job on separate machines, with data that grows with them. A worker has 2 cores, `--memory 1250MB` and 160 million rows (3.8 GB) in an object store with 20 ms of latency.
Links use TLS. There are 5 light clients for every 8 cores, as the customer has. Each figure is from **one run**. The answers of all 14 light queries for a divided and a small tenant equal DuckDB's on 4 and on 32 workers.

The machines are noisy. The slowest of 200 computes 3.3 times slower than the fastest and twice as slowly as the median, and about 11% of their time is stolen. The network is a tunnel that uses their cores:
its idle round trip is 2.2 ms (p99 18 ms), and with all sending it carries 205 MB/s for each machine (97 to 282) at 91% CPU use. Disks write about 2 GB/s. The page cache holds part of each disk tier, and the machines also serve the objects.

| Workers; rows; Parquet | 4; 640 million; 16 GB | 32; 5.1 billion; 124 GB | 200; 32 billion; 761 GB in 4,404 files |
|---|---|---|---|
| First minute on empty disks | 4.3 queries/s, p50 0.6 s | 1.6/s, p50 12 s; 12 had no reply in 120 s | **0.3/s and 1,021 errors** |
| Fill: half, 90%, last | 415, 415, 415 s | 728, 796, 807 s | **None ended** (section 2) |
| Its limit; source read | About 70 s; 1.0 times | About 70 s; 1.7 times | About 70 s |
| Rows of a mean light query | 0.9 million | 7.9 million | About 50 million (computed) |
| `LIGHT`, reuse off: rate, p50, p99 | 273/s, 7 ms, 0.19 s | 200/s, 25 ms, **2.9 s** | |
| `SATURATED`, 4 clients a core | 938/s, 7 ms, 0.48 s | **117/s, 16 ms, 24 s** | |
| Most rows a second for each core | 107 million | **27 million** | |
| Limit at 1 ns a row, reuse off | About 8,000/s | About 8,000/s | About 8,000/s |
| `REUSE`, the default | 472/s, 5 ms, 0.11 s | 274 and 305/s, 20 ms, 1.7 to 2.4 s | |
| **`MIXED`:** reuse, arrivals, two heavy clients | 492/s, 5 ms, 0.08 s | **182/s, 22 ms, 2.8 s**; no heavy query ended | |
| The three heavy queries alone | 20, 12 and 14 s | **85, 52 and 59 s** | |
| One worker killed under `REUSE` | | No error; 143/s in the worst 5 s | |

The fill's limit is 8.5 core-seconds for each GB, which is DuckDB's time to read the files plus the writes, and three transfers of a worker's share: the source, to its owner, and to the second owner. Through a segment store there are five, and the limit is about 110 s.
The light limit is that of the handwritten kernels, and omits the tunnel. With their present operators, the heavy queries on 32 workers would take 9 to 16 s: their CPU time over all cores, plus their bytes at the network's rate.

| Percent of the cores of 32 workers | Fill, up to 90% | `LIGHT` | `SATURATED` | `heavy_page_reach` |
|---|---|---|---|---|
| Computing queries | 1 | 19 | 17 | 11 |
| Decoding, loads and requests to the store | 13 | 4 | 1 | 0 |
| Threads that read and spill | 2 | 3 | 5 | 3 |
| Network and control threads | 5 | 9 | 8 | 7 |
| Compilers and collector | 4 | 6 | 2 | 2 |
| Outside the node: tunnel, object store and sampler | 13 | 16 | 13 | 14 |
| Stolen | 11 | 12 | 10 | 12 |
| Waiting for the disk | 1 | 0 | 0 | 0 |
| **Idle** | **51** | **31** | **45** | **51** |

**The machines mostly wait.**

| For what | Evidence |
|---|---|
| The slowest machine | The largest tenant's queries run on 31 workers, each with a fixed share. In `LIGHT` one machine is 3% idle and the median 35%. In `heavy_page_reach` that machine loses 43% of its time to its host and is 14% idle; the median is 53% idle. Half, 90% and all of the workers finish 95% of their work after 80, 83 and 85 s: they are held in step, so there is no tail to see. |
| Credit | That query's producers wait 2,172 s for credit while its consumers wait 3,590 s for data, at 14 MB/s a machine. In 150 light queries of over 0.8 s, the stages that scan run for 0.8 s, and wait 5.9 s for credit and 0.8 s for storage, summed over their instances. |
| Admission | In `SATURATED` the slowest 1% spend 12 of their 23 s queued, and one spent 52 s, beside idle cores. Queries of 100,000 to a million rows have a p99 of 12 s. A refused attempt queues for its workers one by one, which is the probable cause. |
| Each other's extracts | The fill of 32 workers stood at 30% for four minutes, and later fell back to 8% on some. Its threads' waits were not attributed. Meanwhile a coordinator called a worker slow 50 times and suspected one 105 times, without any fault injected. |

The slowest 1% of `LIGHT` cover 100 million rows and take 1.9 core-seconds, but 5.7 s. Reuse removes 69% of the scanned rows and only 24% of the CPU time: what remains follows groups, exchanges and workers.
`session_depth` sends 18.25 million partial groups to get 18.24 million. `recent_errors` of the largest tenant takes 60 ms of CPU time on an idle cluster, for 100 rows.

## 2. Two hundred workers

**The release does not serve there.** Within 20 s of the first query, 2 of 200 workers were active. Five minutes later, and without load, 20 were. One worker ran out of heap.
In all eight workers that were sampled, the control thread, which also answers heartbeats, was in `Preloader.startPass`: for every manifest, `DiskFill.startFill` estimates the bytes of all manifests. A lost session starts that again.
Fourteen servers of the stand-in store also ran out of heap in that run; the first failed background read was logged two minutes after the collapse.

**That is not the only limit.** With the estimate constant, no limit on preloaded manifests and a larger heap for the store, at least 197 workers were active in every sample. But after 12 minutes none had filled over 27%, and they had read 953 GB.
They were 43 to 49% idle in minutes four and five. At the end the cluster answered 4.8 queries a second with a p50 of 12 s, and 167 requests failed or had no reply in 45 s.

Limits at the customer's 80 TB, which are 179,000 manifests. They are computed from the code unless marked:

| Limit | Consequence |
|---|---|
| A segment is one tenant's rows of one manifest | In files that mix the tenants, the median tenant's segment has 1,400 rows, and its 7-day query visits 13,755. A worker needs 75 million disk records, and its index holds 17 million. |
| `Preloader.MAX_TARGET_COUNT` is 4,096 | The fill covers 2.3% of the data. |
| A query lists its manifests for each shard, on a network thread | Measured in memory, for 128 shards and 7 days: 29 to 48 ms and 5.4 MB on sorted files, and 1.1 s and 62 MB on mixed ones. |
| Each `TableSnapshot` is built whole | Measured: 0.3 to 0.6 s. |
| Each coordinator reads all footers at its start, and lists all keys every 5 s | At least 9 minutes for 500,000 files. Measured: 1% of slow responses make it 2 to 4 times slower, because `CatalogReads.Window` advances in order. |
| `StatisticsVerifier` reads a million rows a second | A wrong bound hides rows for 35 days. |
| `Parallelism.MAX_PARTITION_COUNT` is 1,024 | A query on 200 workers gets 5 of 32 threads. |
| `ExchangeService` assumes 36 buffers for each exchange | Frames of about 1 KB, with 1,280 queries on a worker. |
| S3 serves 5,500 reads a second for each prefix; ranges have at most 2 MB | A fill takes 2 to 3 hours. |

## 3. Cliffs on one machine

Four workers on 8 busy cores, 130 million rows, reuse off; one to three runs each. No checked answer was wrong.

| Trigger | Without; with | Cause |
|---|---|---|
| A new JSON path, in row groups of 121 MB | **Up to three of four workers run out of heap,** in two of three clusters. Otherwise 4 to 28 s for 542 rows; DuckDB takes 1.5 s | `ColumnConcatenation` grows one array for a row group's column, outside the heap guard. The path is derived for all tenants. |
| 400 queries of 0.36 core-seconds in flight, instead of 16 | 19; **2.4 a second**. Other tenants' p99 goes from 36 ms to 2.4 to 6.5 s | `ExecutionSlots` admits 112 on a minimal reservation. They evict the cache and spill. A tenant concurrency of 2 keeps 22 a second. |
| The same queries with 64 partitions | 354; **1,600 ms of CPU time**, for 55 MB that loopback carries in 75 ms | Codes become strings at a node's boundary. |
| A window with four partitions, or none | DuckDB 27 and 13 s; **82 and 49 s**, on cores that are 70% idle | One instance for each window partition |
| A worker is killed at 87% of a query | 20; 53 s | All progress is lost. Three losses fail it. |
| A file of 260 MB is replaced | p99 20 ms; 1.5 to 3.8 s for 15 s | Not profiled |
| The latest 50 events with a JSON column that does not stay in memory | DuckDB 41 ms; **1.4 to 6.9 s** | Not profiled; 12 ms if it does stay |
| 32,768 shapes of statement | 1,994; 542 a second | Planning takes 3.8 ms |

## 4. One worker

The production benchmark with 250 million rows on 8 cores, and 2,185 MB in all. One to three runs each, with up to 14% of steal time.

| Light queries a second | Alone | `MIXED` | Fill, core-seconds a GB |
|---|---|---|---|
| Four workers | 833 to 951 | 729 to 1,061 | 88 |
| One worker with ZGC, the customer's collector | 1,828 and 2,756 | 652 and 1,108 | 51 |
| One worker with the parallel collector | 2,894 | 1,343 | |
| DuckDB; with two heavy clients | 213 and 222 | 207 | 98 for its sorted tables; 8 to read the files |
| ClickHouse 26.7, embedded, on cores that were 70% busy | 127 to 143 | 123 | 39 |
| Pinot 1.6.1, with 8 GB | 54 and 62 | 31 | |

With ZGC, 3.7 of 8 compute threads wait in `HeapGuard.makeRoom`, which called `System.gc()` 34 times in 43 s. Without the guard, allocation stalls take its place. On empty disks, DuckDB answers 43 queries a second from the same files, and Sluice 2 to 11.

| Core-milliseconds for a light query in `MIXED` | Four workers | One | Floor |
|---|---|---|---|
| Scan, aggregation, join and expressions | 2.0 | 2.1 | 0.38 |
| Messages, set-up of scans and hand-offs to disk threads | 1.6 | 0.9 | 0.04 |
| Disk reads and dictionaries | 0.2 | 0.2 | 0.10 |
| Exchanges | 0.5 | 0 | |
| Collector; compilers | 0.6; 0.8 | 1.3; 0.3 | |
| Heavy queries and arrivals | 1.0 | 0.5 | |
| All | 6.7 | 5.3 | 0.5 |
