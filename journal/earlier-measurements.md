# Measurements before the redesign of memory and storage

These figures were the manual's until release 0.4.0 replaced the memory manager, the segment format and the fill. They were not repeated. [docs/performance.md](../docs/performance.md) has the current ones.

Unless a row says otherwise, the engine has 16 of 32 idle virtual AMD EPYC cores, default settings and the dashboard workload with 200 million rows.
The load generator has the other cores. DuckDB 2.0 and ClickHouse 26.7 run alternately on the engine's cores, in process, on their own sorted tables.
Reuse of partial results is off outside its own section. Figures are medians of three runs; those marked 0.1.0 were measured on that release.

## Light queries

This and the following sections were measured on commit ab44bb69 or earlier, unless they name another.

On unchanging files: a closed loop of 64 clients, timed for 20 s after 100 s of load. This is one run, in which 100 sampled answers of each row equal DuckDB's.
After only 40 s and 70 s of load, the two rates of Sluice were 7,524 and 2,508.

```sh
WORKERS=4 MEMORY=12GB CHECK_LIMIT=100 bin/compare DATA throughput partitioned throughput partitioned duckdb-throughput
```

| Engine | Queries/s | p99 | Slowest query |
|---|---|---|---|
| DuckDB, 16 clients with `threads=1` | 934 | 208 ms | 0.7 s |
| A coordinator and four workers | 10,704 | 80 ms | 0.4 s |
| The same with 64 partitions forced | 4,175 | 96 ms | 1.0 s |

## Reuse of partial results

`bench run --workload rolling-windows` and `bench live`, with 16 clients on 4 cores and 50 million rows. Queries a second.

| Workload | Reuse off | Reuse on |
|---|---|---|
| Rolling windows, one node | 878 | 3,283 |
| Rolling windows, four workers | 698 | 1,673 |
| Arriving files, one node | 4,852 | 6,995 |
| A new literal in every query, one node | 6,715 | 6,652 |

A refresh with few groups takes 0.8 ms at 200 million rows, and 0.4 ms at 20 million.

## Light queries in many partitions

`bench run` on 8 cores that also run the load generator: three warm runs of 15 s, and then three of DuckDB.

| Case | Sluice | DuckDB | Ratio in each run |
|---|---|---|---|
| Four workers, 32 clients | 3,204 queries/s | 313 | 9.9, 10.2, 10.6 |
| The same with `--set sluice.partition_count=64` | 1,382 queries/s; p99 156 ms | 313 | 4.4, 4.2, 4.6 |
| `--workload large-tenant`, one client's mean, one node | 12 ms | 83 ms | 0.14, 0.14, 0.14 |
| The same on four workers | 22 ms | 83 ms | 0.25, 0.29, 0.26 |

No query of `large-tenant` takes more than 0.41 of DuckDB's time on one node, or 0.64 on four workers.
In one run on 16 cores after only 40 s of load, its mean was 12 ms on one node and 30 ms on four workers, against DuckDB's 59 ms.

## Heavy queries

One warm node on 8 cores, with one client. Times are shares of the faster peer's. The aim is a mean of 0.5 with no query above 1, and for `families`, which is compared with DuckDB alone, none above 2.
Every answer equals DuckDB's. [The journal](heavy-queries.md#all-workloads-on-8-cores) has the method and the times.

| Workload | Queries | Geometric mean | Worst query |
|---|---|---|---|
| `dashboard`, 100 million rows | 4 | 0.35 | 0.46 |
| `observability`, 20 million | 2 | 0.27 | 0.72 |
| `web-analytics`, 20 million | 2 | 0.45 | 0.59 |
| `error-tracking`, 20 million | 2 | 0.54 | 0.63 |
| `billing`, 20 million | 2 | 0.65 | 0.69 |
| TPC-H at scale factor 10 | 22 | 0.41 | 1.08 |
| `families`, 2 million | 58 | 0.54 | 2.04 |

The engine was tuned on all of these. Fifteen further queries took 0.84 of DuckDB's time; a large window without partitions takes up to 3 times as long.
On 4 busy cores, [36 queries of one table](many-groups.md) with up to 10 million groups took 0.55 and 0.58 of DuckDB's time in two runs. Three that take about 10 ms needed 1.7 to 4.4 times as long as DuckDB, and a large `ROLLUP` 1.6 times.

On 16 cores, `dashboard` has a mean of 0.46. These are the medians of one run of `bin/compare DATA heavy duckdb-heavy`, in milliseconds. ClickHouse (`peer-heavy`) was not repeated after 0.1.0.

| Query | Sluice | DuckDB | ClickHouse |
|---|---|---|---|
| `heavy_attribution` | 625 | 1,213 | 1,518 |
| `heavy_company_usage` | 632 | 1,487 | 2,065 |
| `heavy_export` | 1,269 | 2,751 | 3,635 |
| `heavy_page_reach` | 1,154 | 4,601 | 2,641 |

## Light queries beside heavy ones

The percentage of light queries within 3 times their idle latency in three runs of 8 s: beside 4 heavy clients, and then beside 32. Commit 9d906abc, whose scheduling of these loads is current, alternated with release 05161f3.
The engine had 4 virtual cores of an AMD EPYC and 50 million rows, the clients had 4 others, and the rest of the machine was busy. No answer was compared with DuckDB's.

```sh
bin/sluice bench slowdown --data DATA --warmup 3 --duration 8 --no-check --heavy-clients 4,32
# Large light queries, of about 0.3 core-seconds: add
#   --requests 5 --query-file workloads/dashboard/long-queries/page_sessions.sql --binding tenant_id=LARGEST
```

| Engine | Light mix | Large light queries |
|---|---|---|
| One node of 8 GB | 99.6, **98.7**, 99.4; 99.8, 99.7, 99.9 | All 583 |
| The same, 05161f3 | 99.5, 99.6, 99.7; **98.7**, 99.7, 99.6 | All 143 |
| Four workers of 2.5 GB | **98.9**, 99.8, 99.9; **94.0**, 99.9, 99.8 | All 109 |
| The same, 05161f3 | 99.4, **98.5**, 99.4; 99.6, 99.0, 99.6 | 118 of 119 |

Three of the twelve phases miss the aim of 99%. On four workers the median idle latency was 1.2 ms in the run that missed, and 2.5 and 2.4 ms in the others.

The rest of this section is of commit ab44bb69.
[`experiments/isolation/run`](../experiments/isolation) gives the share of light requests within 3 times their idle latency, here beside 4 and 32 heavy clients. The aim of 99% is not met in all cases.
On 16 cores, in one run of 8 s each, whose answers were not compared with DuckDB's:

| Heavy queries | Four workers | One node |
|---|---|---|
| None | 99.8% | 99.8% |
| Of one user | 99.9%, 99.9% | 98.8%, 99.0% |
| Of a tenant each | 99.9%, 99.7% | 98.6%, 98.2% |
| Of the light queries' tenant | 99.8%, 99.8% | 98.6%, 96.1% |
| That keep starting | 99.8%, 99.5% | 99.2%, 98.5% |

The median slowdown is 0.8 to 1.1. Its p99 is 1.6 to 2.5 on four workers, and 2.6 to 5.8 on one node. In separate runs beside 4 heavy clients, DuckDB keeps 83% within 3 times, and ClickHouse 29%.

On 4 cores with 50 million rows, in single runs of 10 to 40 s unless a row says otherwise:

| Case | Four workers | One node |
|---|---|---|
| One user: median and worst of 8 and 6 phases | 99.7%, 96.5% | 99.8%, 98.3% |
| Heavy queries of over 3 minutes, for that long | 99.96%, 99.97% | 99.9%, 99.8% |
| Light queries of about 0.2 core-seconds | 43 of 44, 34 of 37 | All of 409 |
| 64 partitions forced | 99.8%, 99.6% | 99.95%, 99.9% |
| A limit of 300 MB for each query, over all workers; the worse of two runs | 99.1%, 98.9% | 99.9%, 99.3% |
| Half of the peak rate: p50 and p99 in ms, alone; beside 4 heavy clients | 1.6, 18; 1.7, 110 and 1.5, 20 in two runs | 0.62, 8.3; 0.66, 10.5 |
| The heavy clients' share of their rate alone: then; at saturation | 17 and 19%; 22 and 19% | 35%; 16% |
| Others' p99 in ms, alone and beside 1,000 clients of the largest tenant; of a small one | 6.9, 6.8; 9.2, 13.6 | 30, 11; 8.1, 10.1 |
| Dashboard loads beside 0, 4 and 32 heavy clients: p50; p99 in ms | 2.9, 2.7, 2.6; 20, 22, 21 | 1.8, 1.7, 1.7; 22, 21, 23 |

![Light latency on 4 cores as heavy clients start and stop, on Sluice, DuckDB and ClickHouse](../docs/images/isolation.svg)

Beside the plot's 4 heavy clients, 99.9% of Sluice's requests are within 3 times, 98.0% of DuckDB's and 46% of ClickHouse's. The peers ran on another machine of the same type, beside other work.

## Overload

`WORKERS=4 DURATION=15 experiments/isolation/run DATA overload stalls` on 4 cores with 50 million rows. Rates are the coordinator's, and medians of three runs.

| Load | Queries/s | Million rows/s | Range | Slowest query |
|---|---|---|---|---|
| 64 clients (nine runs) | 5,664 | 445 | 390 to 520 | 0.5 s |
| 1,024 clients | 5,923 | 464 | 433 to 495 | 5.8 s |
| 4,000 clients | 6,102 | 477 | 447 to 551 | 11 s |
| Open loop at twice the capacity | 5,539 | 432 | 360 to 485 | |
| At five times | 5,767 | 451 | 397 to 482 | |

From about 4 s after the overload, p99 is 6 to 8 ms. In 20 runs with 64 partitions forced, the slowest query took 0.6 s.

## Other multi-tenant schemas

One node on 4 cores, 50 million rows: medians of three runs of `bench run --clients 16` for 25 s, alternating with DuckDB (4 clients, `threads=1`). In each run, 500 sampled answers equal DuckDB's.
The last column is from `bench verify --binding tenant_rank=1 --bindings 8 --repeat 3`, with 4 threads for DuckDB.

| Workload | Queries/s | DuckDB | Ratio; worst run | Worst light query on the largest tenant, as a share of DuckDB's time |
|---|---|---|---|---|
| `web-analytics` | 1,039 | 142 | 7.3; 6.5 | 0.64 |
| `billing` | 607 | 76 | 8.0; 7.3 | 0.76 |
| `error-tracking` | 649 | 31 | 21; 19 | 0.46 |

In one run on 16 cores with the same row count, `web-analytics` gave 3,338 queries/s against DuckDB's 350, `billing` 1,974 against 241, and `error-tracking` 2,986 against 85.

## Nested values

`experiments/nested/run` on 4 cores: milliseconds for a tenant of 6 million rows, as filter and group-by. Cached is the best of 15 executions. Cold is the median first execution
on five tables in a warm JVM; single ones took up to 2.5 s. DuckDB reads the same Parquet file.

| Source | Cached | Cold | DuckDB |
|---|---|---|---|
| Flat column | 4.8, 6.9 | 168 as a table's first query, 57 | 26, 26 |
| Struct field | 4.0, 5.0 | 34, 42 | 24, 23 |
| Map key | 4.1, 5.6 | 102, 110 | 196, 228 |
| JSON path | 5.3, 7.5 | 361, 480 | 591, 735 |

## Arriving files

`bench live`: 2,500 new rows a second per core and no reuse of results. Queries a second.
On 16 cores: 200 million rows, a refresh every 5 s, medians of three runs of 45 s (20 s for DuckDB), with 8 answers checked in each. On 4 cores: 50 million rows, single runs of 10 minutes (60 s at rest), on virtual machines whose speed differs by a quarter; a star marks a build before 5a65a026.

| Engine | Cores | At rest | Under arrivals |
|---|---|---|---|
| One node | 16 | 8,991 | 7,690 |
| DuckDB, inserting the same rows | 16 | | 699 |
| One node | 4 | 4,736* | 4,829* |
| Four workers | 4 | 3,787* | 3,603* |
| One node, Iceberg on S3 30 ms away | 4 | 6,761; 6,708* | 5,303; 4,076* |
| Four workers, the same | 4 | 3,851* | 3,411* |
| DuckDB, inserting the same rows | 4 | | 164 |

On 16 cores, p99 was at most 235 ms in every 5 s, and the slowest query took 2.8 s.  On 4 cores, answers lacked no change older than 6.0 s, or 1.5 s with a refresh every second.
Four warm workers together read each new file once. So do 50, but each change of their placement read another 80 to 1,000 MB, while 7 MB arrived in a minute.

30 minutes on 4 cores at a fixed rate, beside four heavy clients; one run each. **No run kept the p99 of every 5 s under 1 s.** The rows that a query reads more than double in that time
([analysis](live-benchmark.md#the-decline-is-the-workloads)). No query failed, and none of 630 checked answers was wrong.

| Engine | Source | Queries/s | Of 360 intervals, over 1 s | The first at | Worst p99 |
|---|---|---|---|---|---|
| One node | Directory | 1,800 | 7 | 1,440 s | 1.3 s |
| One node* | Directory | 2,400 | 201 | 5 s | 142 s |
| One node | Iceberg | 1,800 | 33 | 1,080 s | 12 s |
| Four workers | Directory | 1,600 | 90 | 0 s | 4.2 s |
| Four workers* | Directory | 2,400 | 87 | 1,025 s | 13 s |
| Four workers* | Iceberg | 1,400 | 115 | 210 s | 21 s |

Once warm, resident memory grew by at most 5%. The disk tier grew by about 25 MB a minute on one node and 75 MB on four workers, which keep two copies, for 28 MB of new files.

## Cold data and many files

Build 5a65a026: one node on 4 cores of a virtual machine, 16 clients, no reuse of results, 150 answers checked in each run. Each figure is one run.

| Case | Method | Result |
|---|---|---|
| First 20 s on an empty disk, 50 million rows | `bench run --warmup 0 --print-intervals` | 161, 547 and 242 queries/s; DuckDB on the same files 121, 93 and 94 |
| The same in 5,000 unsorted files | The same | 1.8 queries/s; DuckDB 2.5, which it passes after 15 s |
| The same for `billing` | The same | 2.8 queries/s; DuckDB 11.5, which it passes after 30 s |
| A restart with the disk tier | The same | 80% of full speed after 15, 20 and 20 s, in steps of 5 s |
| An empty disk and a restart on 16 cores with 200 million rows and 64 clients; 20 answers checked | `bin/compare DATA warm-up` | 1,357 queries/s in the first 20 s, and DuckDB 80; after a restart, 72% of full speed from 10 to 15 s and 97% from 15 to 20 s |
| 200 million rows, 6 GB when cached, in 2 GB | `bench run`, last 20 s | 45%, 59% and 59% of the speed in memory; 31% without the kernel's page cache. In 1,800 MB, which selects G1, 61% |
| 300 million rows in 3 GB | The same | 62% and 55% |
| Cached tenants beside one heavy scan of files 30 ms away | `bench slowdown` | 97.3%, 99.3% and 98.6% of light requests within 3 times; 99.2% to 99.9% without it |

Single runs of earlier builds on shared cores:

| Case | Method | Result |
|---|---|---|
| `billing`, 50 million rows in 2 GB, after the corrections | `bench run` | It reads its files about twice in 80 s, and then serves 20 to 65 queries/s from its disk tier |
| 50 small workers on files in arrival order (0.1.0) | `bench run` | The files are read 0.9 to 12 times |
| A million files, a new one each second, 1,000 queries/s, one run on 6 cores | `experiments/catalog/run` | p50 0.7 ms, p99 2.2 ms; snapshots up to 20 s old |
| 100,000 files, 8 new ones a second, an interval of 1 s | `experiments/catalog/freshness` | Median time until visible: 1.1 s in a directory, 1.3 s on S3, 1.1 s as Iceberg on S3. The last was repeated on 5a65a026, where the first, cold query took 3.5 s |


## Cost of TLS

`bench run` with and without `--security-directory`, which covers clients and internal links. A coordinator and four workers share 4 cores, with 50 million rows.

| | Plain | TLS |
|---|---|---|
| Queries/s of 64 clients | 5,488 (5,214 to 6,004) | 4,468 (4,308 to 6,264) |
| p50 of one client | 1.08 ms (0.90 to 1.22) | 1.41 ms (1.09 to 1.45) |

## Limits and faults

Single runs on 6 to 8 shared cores.

| Case | Method | Result |
|---|---|---|
| Eight heavy queries on three workers of 256 MB | `bench cap` | Correct; 410 MB resident, where the bound is 482 MB |
| 1,000 clients stop reading, with 262,000 live stage instances | `bench stall`, two runs | No rows are scanned. 22 KB of heap for each instance, with its buffered rows. A worker took 4% and 13% of a core in the next 20 s |
| Another tenant's query of 1 ms beside eight clients of each of 40 statements with huge values or plans; 2 GB | `experiments/large-statements/run.py`, on one node with four cores and on three workers | p99 2 to 16 ms, where it is 3 ms idle; 78 to 99.8% within 3 times; maximum 690 ms. Cancelled within 1.2 s; 2,362 MB resident, where the bound is 2,452 MB |
| A cancellation through a coordinator that is cut off from the query's | `experiments/large-statements/lost-cancellation.sh` | Arrives within 1.0 s |
| Cancellation, until all resources are free | `bench cancel` | p50 18 ms, p99 99 ms, maximum 105 ms |
| A kill, a new worker and a rolling restart at 70% of peak; eight machines of 2 cores, 200 million rows on S3 | `bench live --rate 2256` | No query fails, but the aim of a p99 under 1 s in every 5 s is not met. The worst is 1.4 s before any fault and 2.6 s after the kill and the join. The restart builds a backlog of 117 s. |
| The same at 40% of peak, with four restarts | `bench live --rate 1300` | No query fails; 2.1 s before any fault, 2.9 s after the kill, and 16 s in the restart |
| 30 minutes with 210 faults, changing files and TLS; one run each on workers of 256 MB and 2 GB | `bench faults --resources` | No violation among 654,000 requests. Memory, threads and file descriptors stay flat, and the disk cache grows by at most 9 MB in the last third |
| 12 worker failures at 5,500 queries/s (0.1.0) | `bench faults --rolling` | None of 1.4 million queries fails; the worst 5 s have a p99 of 274 ms |
| 222 faults of all kinds, on separate machines (0.1.0) | `bench faults --url` | No violation among 480,000 requests |

## 2 billion rows on 16 machines

Each worker had a virtual machine with 2 cores and `--memory 1080MB`, so the Parquet files were three times the workers' memory. The largest tenant had 4.7 GB.
For comparison, the same machines ran four clusters of four workers, each with a quarter of the rows. `bench run` sent the light mix from four clients for each worker.
The figures are from seven consecutive runs of 36 s on each cluster, with filled disk tiers.

| | 16 workers | 4 clusters of 4 workers |
|---|---|---|
| Rows of a cluster | 2 billion, in 55 GB | 500 million |
| Scanned rows/s for each core | Median 13.8 million; 8.7 to 18.5 | Median 20.7 million; 17.4 to 23.2 |
| p50 | 51 to 87 ms | 20 to 38 ms |
| p99 | 3 to 9 s in four runs; 36 to 66 s in three | 0.4 to 1.1 s |
| Disk tier of a worker | 8.1 to 8.5 GB, or at most 1.03 times the mean | 7.9 to 9.0 GB |
| Failed queries | None of 37,000 | None |

A core of the large cluster scans 67% of what one of the small clusters does. The aim of 75% is not met.
In three runs, some queries took 90 to 120 s, and six workers read 3 to 10 GB from storage again. The cause is not known.

The answers of all 14 light queries were compared with DuckDB's for the largest tenant and one other, with two bindings each. All 56 matched.

Filling the 16 empty disk tiers under this load took 20 minutes, and read 500 GB from storage. After a restart of all nodes, the cluster was at 85% of its median rate within two minutes.

Each machine had 8 GB, so the kernel's page cache held much of its disk tier. The hosts' speeds differed by up to 2.5 times, and a divided tenant's query waits for the slowest.
Storage was a minimal S3 server with a cache on each machine.

## Up to 1,000 small workers

Except for [large light queries](#large-light-queries-in-64-partitions), these figures are from release 0.1.0, and have not been measured with the current [storage](../docs/storage.md) and [placement](../docs/placement.md). All data fit in memory.

Workers ran on 25 virtual machines, and each coordinator with its clients on one more. A machine has 8 AMD EPYC cores and 32 GB. All links use TLS.
The network is a tunnel that takes up to two cores of each machine, has a round trip of 2 ms, and carries 44 MB/s on one stream.
Hosts differ by up to a factor of 1.8. A figure is from one run unless it says otherwise. [deploying.md](../docs/deploying.md#many-nodes-on-each-machine) shows how to start such a cluster.

### Light throughput

`bench run` with 20 clients for each worker, on 200 million rows. Workers have one thread and 3 GB, eight on a machine. The largest tenant has 9% of the rows and of the queries,
which is half of the work. A query scans 350,000 rows on average.

| Workers | Coordinators | Queries/s | For each worker | p99 | Runs |
|---|---|---|---|---|---|
| 8 | 1 | 2,003 to 3,498 | 355 on average | 0.6 to 1.9 s | 8, on different machines |
| 200 | 8 | 75,900 | 380 | 0.8 s | 1 |

Both are after 150 s of warm-up. They are equal within the differences between hosts. On 200 workers, none of 800 answers that were compared with DuckDB's was wrong.
At this saturation the largest light queries starved, on 8 workers as on 200: the slowest took 17 to 30 s.
A worker used 1.1 GB of its pool on average, because all of them cache the hottest tenants.

### Heavy queries

Mean seconds with one client on the same data. The 8 workers share a machine, so their shuffles do not cross the network.

| Workers | `heavy_attribution` | `heavy_page_reach` | `heavy_company_usage` | `heavy_export` |
|---|---|---|---|---|
| 8, mean of 10 runs | 2.6 | 3.6 | 3.6 | 5.1 |
| 200 | 0.7 | 1.0 | 1.8 | 5.0 |

At 200 workers the network is the limit, and the machines are 40% idle even with four such clients. An export is bound by its single result stream.

### Coordinators

Each coordinator had 150 clients, on 1,000 workers and 20 million rows. It used about 2.3 cores, or 130 µs for each query at the highest rate.

| Coordinators | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Queries/s | 18,100 | 33,300 | 54,000 | 75,200 |

These are lower bounds: the clients' round trips limited one coordinator, and the workers, which were still compiling, limited eight.

### 1.28 million stage instances

`bench stall --queries 4000` on 200 cold workers with 20 million rows and `--rows-per-partition 300000`. Each query has five stages of 64 partitions, on 64 workers, and a final stage.

| Figure | Value |
|---|---|
| Live instances | 1,279,908 of 1,300,000 started; 5,477 to 6,634 on a worker |
| Correct after resuming | All 4,000, in 32 s |
| Java threads of a worker | 15, idle or stalled |
| CPU of a stalled worker | 4% of a core on average, with 137 links and ZGC's one-time pre-touch of its heap |
| Heap for each instance | 33 KB: 25.5 KB of primitive arrays, which hold its rows and join table, and 7.5 KB of other objects |
| Pool reserved for each instance | About 120 KB |
| Messages between nodes for each query | 22,200 |

The aim of 1 KB for an instance is not met here. A worker runs one instance of each stage, which therefore bears the whole cost of its exchanges with 63 peers.

With `sluice.partition_count=64`, 4,000 clients of the light mix and 4 heavy clients got 7,300 light queries/s, with a p50 of 115 ms and a p99 of 5 to 8 s. The network's packet rate was the limit.

### Large light queries in 64 partitions

`bench run --workload large-tenant --set sluice.partition_count=64 --clients 80`, on 200 workers of 1.9 GB that share 16 machines: five queries for each eight cores.
Two heavy queries of several minutes ran beside them. The aim is a p99 under 1 s for queries of 0.2 to 0.8 core-seconds. The whole mix costs less than that; its four costliest queries alone miss the aim.

| Figure | The whole mix, three runs of 30 s | Only the four costliest queries, one run |
|---|---|---|
| Queries/s | 526 to 604 | 186 |
| p50 | 93 to 99 ms | 343 ms |
| p99 | 610, 777 and 874 ms | 1,540 ms |
| Slowest query | 2.8 s | 2.6 s |
| For each query | 0.12 core-seconds, 195 messages and 5.6 MB between workers | 0.45 core-seconds, 670 messages and 25 MB, including the heavy queries' |
| One client beside the heavy queries | Slowdown p99 1.55; all 816 requests within 3 times | |

The machines were 80 to 90% busy, so CPU time was the limit, including that of the tunnel between them. With one worker on each machine, such queries need about 0.5 Gbit/s for each core.
A new cluster needed over three minutes of this load to reach these figures.

### Isolation on 200 workers

The aim is 99% of light queries within 3 times their idle latency, and it is not met on these machines, where eight workers share cores and one packet queue.

| Light queries | Heavy clients | Slowdown p50 | p99 | Within 3x | Without heavy clients |
|---|---|---|---|---|---|
| Default plans, 200 million rows | 2 | 1.04 | 16 | 93.5% | 98.8% |
| 64 partitions, 20 million rows | 4 | 1.40 | 9.6 | 89.1% | 100% |

### 1,000 workers

Forty workers on each machine, with `--profile small --memory 384MB`, on 20 million rows.

| Figure | Value |
|---|---|
| From the start command until all had joined | 24 to 26 s in three runs; a worker then holds about 75 MB |
| Light p50 at 1,500 queries/s, through each of three coordinators | 4.0 to 4.5 ms, which is 1.16 to 1.24 times that on 10 workers |
| 50 workers killed within 20 s, under 3,000 light queries/s and 6 heavy clients | No error, and no wrong answer among 3,000 checked. Light p99 was 1.5 to 1.7 s, with the heavy queries' code still uncompiled. |
| Links of a worker under that load, with 8 coordinators | 13 on average, 246 at most |
| The same when heavy queries take 256 workers each | 236 on average, 439 at most |
| Membership on an idle coordinator | 0.06 cores, or 0.7% of its 8 |

A worker's peers are its neighbors on the ring, up to twice the widest query, whatever the cluster's size. Under load, a coordinator sends up to 800 probes a second instead of 250;
that cost was not measured apart.

## The production benchmark of release 0.4.0

[`bench production`](../docs/benchmarks.md#the-production-benchmark) with 450 million rows (12.4 GB) and four workers of 987 MB on 8 cores, with `--phase COLD,LIGHT,MIXED --duration 45 --warmup 12 --fill-timeout 170`.
Commit 553e9a47 ran without and with `--reuse`, alternately. No query of `MIXED` failed, and 30 sampled answers of each run equal DuckDB's.

| Figure, in each of three runs | Reuse off | Reuse on, the default |
|---|---|---|
| Light queries a second beside two heavy clients and arrivals | **1,208, 1,286, 1,388** | 1,284, 1,732, 1,727 |
| Their p99, s | 0.55, 0.54, 0.53 | 0.37, 0.28, 0.27 |
| Heavy queries that ended in those 45 s | 1, 1, 1 | 0, 1, 1 |
| Light queries a second alone, directly after the fill | 1,310, 1,276, 1,752 | 1,110, 1,283, 1,524 |
| The same in the first 15 s on empty disks | 10, 17, 27 | 19, 20, 21 |
| The slowest of those, s | 12.4, 9.9, 9.3 | 9.7, 9.2, 9.5 |
| Remaining time of the fill, s | 102, 88, 73 | 76, 78, 73 |

Each fill read the data once, and stored 1.73 times its size. In other runs of this command, commit 0d8e8795 answered 33 to 76 light queries a second beside heavy clients, and 88 to 161 after a longer warm-up.
DuckDB answered 213 to 226 without heavy clients or arrivals. With reuse off, Sluice has 6 times that rate; the aim of 10 is not met.
