# Measurements of release 0.1.0

Every run behind the first release's figures, with its conditions, noise and missed aims. [docs/performance.md](../docs/performance.md) has the current figures.

`bin/compare DATA_DIRECTORY FIGURE...` measures these figures. It pins the engine to half of the cores and the load generator to the rest.
[benchmarks.md](../docs/benchmarks.md) describes the workloads and the commands that it runs.

## Light queries

The engine has 16 of 32 otherwise idle virtual AMD EPYC cores, default settings and 200 million rows. DuckDB 2.0 runs alternately on the same cores, in process, on its own tables
sorted by tenant and time. Throughput is from a closed loop of 64 clients, timed for 12 s after at least 70 s of load; no open loop has confirmed it. Each round has new bindings.
A sample of 300 answers of each run was compared with DuckDB's, and none was wrong.

```sh
export DURATION=12 CHECK_LIMIT=300 SEED=21
bin/compare DATA duckdb-throughput duckdb-latency warm-up throughput mixed heavy-throughput latency
WORKERS=4 bin/compare DATA warm-up throughput partitioned partitioned
```

| Engine | Queries/s, median | Worst run | p99 | Runs | Over DuckDB | Aim |
|---|---|---|---|---|---|---|
| DuckDB, `threads=1`, 16 clients | 934 | 925 | 203 to 215 ms | 3 | | |
| One node | 8,023 | 7,465 | 227 to 267 ms | 3 | 8.6 | 5 |
| One node with TLS and passwords, after 40 s of load | 6,403 | 6,219 | 311 ms | 2 | 6.9 | |
| One node, beside four heavy clients | 7,487 | 6,720 | 33 to 37 ms | 3 | | 80% of the run without them |
| A coordinator and four workers that share the cores | 6,930 | 6,119 | 148 to 182 ms | 3 | 7.4 | 4 |
| The same with 64 partitions forced | 1,154 | 771 | 123 to 701 ms | 6 | 1.2 | 1 |

- **Beside heavy clients**, the three runs kept 84%, 100% and 91% of their light throughput. Heavy queries finished 20 to 25 times a minute, and 95 times alone.
  The slowest light queries then took 3.5 to 3.9 s instead of about 0.7 s, so some of the largest ones ended outside the timed 12 s, which flatters the rate.
- **With 64 partitions**, one run of six was below DuckDB. In that run and one other, the slowest query took 12.1 s while the median fell from about 30 ms to under 5 ms,
  which suggests that most clients were stalled. No query failed. The cause has not been found.

| One client | p50 | Runs |
|---|---|---|
| Through pgjdbc | 0.52 ms | 1 |
| Through HTTP | 0.59 ms | 1 |
| DuckDB, `threads=16` | 5.9 and 6.1 ms | 2 |

### Distance from the roofline

One node spends 2.0 ms of CPU on a query of 350,000 rows on average, 6 times the bound of memory bandwidth. The shares below are from a profile on 5 cores of a shared machine,
and the bounds of the loops from [journal/light-mix.md](light-mix.md).

| Cost | Share | Per query | Bound |
|---|---|---|---|
| Scans and their filters | 20% | 0.4 ms | 0.35 ms, for 10 bytes a row at an assumed 10 GB/s |
| Finding each row's group | 18% | 0.35 ms | 0.14 to 0.3 ms, for one gather a row |
| Updating aggregates and DISTINCT sets | 28% | 0.55 ms | 0.14 to 0.55 ms for each aggregate that updates a group for every row |
| Joins | 14% | 0.3 ms | Not derived |
| Expressions, sorting, protocol, scheduling and the collector | 20% | 0.4 ms | Not derived |

Each pass is within a small factor of its bound; the distance comes from the number of passes. With 64 partitions a query takes about 14 ms, half of it in the three queries with joins,
because an exchange drops dictionary codes ([journal/partitioned-light-queries.md](partitioned-light-queries.md)).

### Stage instances on one worker

One node on 4 cores of a shared machine, with 2 million rows and 64 partitions forced. Single runs.

| Figure | Result | Aim |
|---|---|---|
| Live instances in `bench stall --queries 100`, all results correct | 22,059 | 6,400 |
| Instance starts a second in the light mix: 5,415 queries of 147 instances | 790,000 | 200,000 |
| The scheduler's share of the CPU at that rate, which is 0.33 µs for each instance | 7.4% | 5% |
| Objects of a parked instance of the stall query, without its rows, and with an empty join table that is now built later | 2.7 KB | 1 KB |

## Heavy queries

`bin/compare DATA heavy duckdb-heavy peer-heavy`: 16 of 32 otherwise idle virtual AMD EPYC cores, 200 million rows, one client. DuckDB 2.0 and the embeddable build of ClickHouse 26.7 read their own sorted tables.
Each figure is the median of three alternating runs, each the mean of one to three executions, in milliseconds. Three of Sluice's answers in each run were compared with DuckDB's, and none was wrong.

| Query | Sluice (worst run) | DuckDB | ClickHouse | Sluice / faster peer |
|---|---|---|---|---|
| `heavy_attribution` | 677 (789) | 1,036 | 1,518 | 0.65 |
| `heavy_company_usage` | 733 (829) | 1,371 | 2,065 | 0.53 |
| `heavy_export` | 1,559 (1,680) | 3,261 | 3,635 | 0.48 |
| `heavy_page_reach` | 1,350 (1,433) | 3,996 | 2,641 | 0.51 |

The aim is 0.5, which only `heavy_export` meets. Its times include the client, which also converts the peers' values to text. `heavy_attribution` is about 10 times above the bound of memory bandwidth,
and 4 to 8 times above that of its cache misses ([journal/heavy-queries.md](heavy-queries.md)).

## Other workloads

These figures are from 4 pinned cores of a 32-core virtual AMD EPYC that was overloaded. During the TPC-H and `families` runs other processes used those cores too, and one query's time varied by up to 4 times. DuckDB 2.0 runs on the same cores and its own tables.

| Workload | Method | Sluice | DuckDB | Ratio |
|---|---|---|---|---|
| `observability`, 20 million rows, queries/s | `bench run`, closed loop, median (worst) of three alternating runs of 12 s; 200 answers of each checked | 2,956 (2,598), p99 58 ms | 336 (318), `threads=1` | 8.8 |
| TPC-H, scale factor 10, geometric mean | Each query's median of three alternating rounds, each the best of two executions | 196 ms | 346 ms | 0.57 |
| The same, worst query (18) | | 1,412 ms | 937 ms | 1.5 |

In single rounds, queries 10, 18 and 22 reached 2.4 to 2.8 times DuckDB's time.

The 58 queries of `workloads/families` each exercise one family of SQL features. The table has Sluice's best time through JDBC divided by DuckDB's, from one run of at least three warm executions;
`bench verify --repeat 3` prints such times for either engine. The aim is no query above 3.

| Rows | Threads | Geometric mean | Above 3 |
|---|---|---|---|
| 10,000 | 4 | 0.54 | None; the worst is 1.3 |
| 2 million | 4 | 0.73 | `window_values` 6.2 and `window_totals` 3.5, whose windows have no `PARTITION BY` and run in one instance; `unnest` 3.8 |
| 2 million | 1 | 0.95 | 6 queries, up to 5.6 (`join_cross`) |

Those above 3, and `aggregate_mode`, were repeated under less load. Two stayed above 3: `window_values` on four threads (3.2), and `unnest` on one (3.9).

## Warm-up

One engine on 4 cores of a quiet machine, with 50 million rows, G1 and 16 clients; medians of three starts. `bench rewrite` makes the layouts, and the figures are those of
`bin/compare`'s `cold` (light queries only) and `warm-up`. They predate ZGC and the reduced inlining of small workers.

| Files | Queries/s in six successive runs of 10 s | Last run, relative to sorted (aim: 70%) | First runs on a new process, over DuckDB's on the same files (aim: 1.5) |
|---|---|---|---|
| Sorted | 62, 3,750, 5,448, 5,963, 6,348, 5,968 | | 1.9 |
| Arrival order | 3, 2,488, 5,445, 5,748, 5,820, 6,578 | 110% | 2.3 |
| 5,000 files in arrival order | 2, 1,380, 3,411, 3,770, 4,044, 4,888 | 82% | 0.47 |
| Sorted, four workers | 4, 40, 223, 1,008, 2,311, 3,865 | | 2.8 |

The last column is the geometric mean of 14 queries. It misses the aim mainly because the JVM is cold: a process's first query takes 0.7 to 0.9 s (2 s with four workers), and DuckDB's 20 ms.
C2 takes 46% of the CPU time while four workers warm up. These are single runs with ZGC, on 3 cores of a shared machine and 20 million rows:

| First runs, over DuckDB's | Sorted | Arrival order | 5,000 files |
|---|---|---|---|
| Light queries, new process | 2.4, 2.9 | 2.9, 3.0 | 0.44, 0.44 |
| Light queries, on unread tables of a node that has served 30 s of load | 0.87 | 1.26 | 0.17 |
| The worst of those, the first of the run | 11 | 4.3 | 11 |
| Three heavy queries in a row, new process | 9.6, 3.5, 0.8 | 8.0, 5.5, 0.8 | |

A load costs 28 ns a value from sorted files and 40 ns in arrival order, of which decompression is 7 ns.

### Fifty workers on files in arrival order

Workers with `--profile small` and one thread, and 12 clients, on 13 to 17 cores that other work also used. The aim is to read at most twice the data.
A small tenant's query ran on one worker in every case. Single runs; samples of 200 to 300 answers of the first, second and last were right.

| Rows | Files | `--memory` | Compiler | Read | Over the files | Reads ended after |
|---|---|---|---|---|---|---|
| 2 million | 68 MB | 96 MB | C1 | 63 MB | 0.93 | 2 runs of 10 s |
| 9 million | 321 MB | 160 MB | C1 and C2 | 915 MB | 2.9 | 117 s |
| 9 million | 321 MB | 160 MB | C1 | 689 MB | 2.1 | Not within 93 s |
| 20 million | 660 MB | 192 MB | C1 and C2 | 7,987 MB | 12 | Not within 165 s |

Only the first meets the aim. Six workers with 700 MB each read the 20 million rows 1.08 times. [journal/slices.md](slices.md) has the likely causes.

### Data three times the memory

One worker and a coordinator read SeaweedFS through `bench delay --millis 30`. `bench slowdown --requests 40` repeats light requests whose data is cached, beside one
heavy client whose data is not. Other work used the same cores in every run, so the noise is given too. The aim is 99% within 3 times.

| Files | `--memory` | Cores | Within 3x, no heavy client | Within 3x | Slowdown p99 | Answers compared with DuckDB's |
|---|---|---|---|---|---|---|
| 1.3 GB | 440 MB | 3 | 98.6% | 95.5% | 8.5 | 18 of 18 right |
| 6.5 GB | 2 GB | 4 | 99.2% | 70.5% and 94.6% | 14 and 5.8 | 6 of 6 right |

The aim is missed. In 64 samples of compute threads during the cold scan, each was running or waited for a task; none waited for storage.

## Beside heavy queries

A request's slowdown is its latency divided by its own latency on the idle cluster, whose median is 0.5 ms on one node and 0.9 ms on four workers.
The aim is 99% of requests within 3 times. **Sluice misses it on 16 cores.** [benchmarks.md](../docs/benchmarks.md#slowdown-beside-heavy-queries) has the commands.

The engine has 16 of 32 virtual AMD EPYC cores and 200 million rows. Each row is one run of 8 s, whose answers were not compared with DuckDB's.
Without heavy clients, 99.8% of Sluice's requests were within 3 times.

| Engine | Heavy clients | Slowdown p50 | p99 | Within 3x | Heavy queries/min |
|---|---|---|---|---|---|
| Sluice, one node | 4 | 1.16 | 5.2 | 98.4% | 68 |
| Sluice, one node | 32 | 1.14 | 6.4 | 97.3% | 45 |
| Sluice, four workers | 4 | 1.28 | 4.7 | 97.7% | 83 |
| Sluice, four workers | 32 | 1.30 | 6.4 | 96.1% | 30 |
| DuckDB 2.0, sorted tables, idle median 6.4 ms | 4 | 1.7 | 15 | 83% | |
| ClickHouse 26.7, sorted MergeTree, idle median 16 ms | 4 | 3.9 | 7.9 | 29% | |

The peers' rows are earlier single runs of 20 to 30 s on the same type of machine and data, with another load generator.

![Light latency as heavy clients start and stop, on Sluice, DuckDB and ClickHouse](../docs/images/isolation.svg)

The plot and the following figures are single runs of 5 to 30 s with the engine on 4 cores and 50 million rows. The host was busy with other work, which at times shared
those cores, so the table gives the noise where it was measured.

| Load, on one node unless stated | Result | Aim |
|---|---|---|
| 4 heavy clients of one user | 99.7% within 3x (noise 99.9%); 94.5% in a noisy run (noise 97.4%) | 99% |
| 32 heavy clients of one user | 99.2% (noise 99.96%); 95.0% in two noisy runs (noise 95.6 to 98.5%) | 99% |
| 32 heavy clients of 32 tenants | 99.5% | 99% |
| 4 and 32 heavy clients of the light queries' tenant, whose idle median is 0.3 ms | 93.0% and 74.3% (noise 99.97%) | 99% |
| 4 heavy queries that do not end within the run | 97.1% and 96.5%, in noisy runs | 99% |
| Light queries of 0.2 core-seconds beside 4 and 32 heavy clients | 25 of 25, and 12 of 15 | 99% |
| 64 partitions forced, 4 and 32 heavy clients | 98.7% and 99.2% (noise 98.9%) | 99% |
| A 4 GB cap at which the heavy queries spill, 4 and 32 heavy clients | 94.9% and 95.9% (noise 96.4%) | 99% |
| DuckDB with 4 heavy clients, idle median 5.6 ms | 98.1% (noise 100%); 63.2% in a run on shared cores | |
| ClickHouse with 4 heavy clients, idle median 16 ms | 71.8% (noise 100%) | |
| Four workers, 4 and 32 heavy clients | 98.0% and 97.2% (noise 99.8%) | 99% |
| Four workers with 64 partitions forced | 94.6% and 93.6% (noise 99.1%) | 99% |
| Open loop at half of peak throughput, adding 4 heavy clients | p50 1.7 times, p99 2.4 times; heavy queries keep 24% of their throughput. In a second run, p50 rose from 3 to 159 ms. | 1.5 times; 35% |
| Light load at saturation | Heavy queries keep 11% | 10% |
| A small tenant sends 1,000 queries at once | The other tenants' p99 is 0.9 times | 2 times |
| The largest tenant does | 3.2 times in one run, and 5.7 s in another | 2 times |
| Dashboard loads of 10 queries, a fifth cancelled, with 0, 4 and 32 heavy clients | p50 1.6, 1.9 and 1.6 ms; p99 24, 27 and 25 ms | |

A tenant's 1,000 large queries all run at once and hold over 3 GB, which can fill an 8 GB node. `--tenant-concurrency` bounds them.

## Stalled clients

`bench stall` on eight one-thread workers with 4 GB each, which share 8 cores, and 2 million rows. Each query has five stages of 64 partitions and a final stage.
About 15% of the instances finish before the stall. No row was scanned during it, the workers had no more threads than when idle, and all results were then correct.

| Cluster | Queries | Instances started | Live | CPU of a worker: mean, highest | Heap for each instance, with its rows |
|---|---|---|---|---|---|
| Just started | 1,050 | 341,250 | 282,314 | 2.1%, 6.1% of a core | 12.1 KB |
| Warm | 1,200 | 390,000 | 333,727 | 1.1%, 1.2% | 9.4 KB |

With 1.5 GB for each worker, about 890 of these queries are admitted and the rest wait.

## Large clusters

[sizing.md](../docs/sizing.md) has the figures for 200 and 1,000 workers on several machines, and for 1.28 million stalled stage instances.

## A million files

`experiments/catalog/run` sends 1,000 queries a second to one node with 6 cores and 8 GB, on 1,002,000 local files of 3,000 tenants. The node starts in 30 to 38 s. One run:

| Refresh | Latency p50 | p99 | Maximum |
|---|---|---|---|
| None | 1.3 ms | 6.4 ms | 49 ms |
| Every 5 s, with a new file each second | 1.4 ms | 5.4 ms | 80 ms |

Pruning a tenant's last 30 days takes 5 µs among 1,000 source sets. Among 200,000, which is about 80 TB, it takes 9 µs if files hold ranges of tenants,
and 0.5 ms if they are in arrival order (`experiments/catalog/PruningTime.java`).

## Memory cap

Three workers with `--memory 256MB --threads 2`, on shared virtual cores, measured with [`bench cap` and `bench burst`](../docs/benchmarks.md#memory-and-cancellation).
The pool's limit is 174 MB, and the bound on resident memory 482 MB. Memory and spill are the peaks of one worker. Because the cores were shared, the nodes ran with
`--java-options=-Dsluice.scheduler.idle=false`.

| Load | Answers | Running together | Query memory | Spill | Resident |
|---|---|---|---|---|---|
| Heavy dashboard queries, 200 million rows, eight at once | Correct | 7 | 110 MB | 5.1 GB | 388 MB |
| The same on row groups of 498 MB | Correct | 4, later 2 or 3 | 156 MB | 2.2 GB | 387 MB |
| TPC-H at scale factor 10, alone and eight at once | Correct | 7 or 8 | 119 MB | 0.6 GB | 390 MB |
| The same on row groups of 523 MB | Correct | 7 at most | 168 MB | 0.6 GB | 386 MB |
| A client that reads nothing of 100 million rows for 30 s | Correct | | 8 MB | None | 376 MB |
| A join of 20 million rows with themselves on a boolean | Correct | | 95 MB | 131 MB | 376 MB |
| A window over 20 million rows, 90% of them in one partition | Correct | | 96 MB | 242 MB | 376 MB |
| A group-by of 100 million rows on a nearly unique key | Correct | | 97 MB | 373 MB | 376 MB |
| `max()` of 10 kB strings over a million groups | Correct | | 98 MB | 34 MB, compressed | 376 MB |
| 10,000 light queries at once, cold, with `--max-connections 10240` | 9,298 correct, 702 refused | | | | 388 MB |

A scan of such large row groups holds up to 60 MB of dictionaries and decoders. Some of the eight queries therefore run out of memory, and are retried with fewer beside them;
those runs had `--queue-timeout 30min`. On a full disk, the two queries that spill failed with 53100 and the six beside them were correct.

## Cancellation

`bench cancel`, three workers on 6 cores, 200 million rows: the time until every node's metrics show no query, instance, query memory or spill. It includes about 8 ms of polling.

| Workers | Cancellations | p50 | p99 | Maximum |
|---|---|---|---|---|
| 2 GB with `--max-query-memory 150MB`, after 45 for warm-up | 270 | 19 ms | 120 ms | 309 ms |
| 256 MB, without warm-up | 315 | 19 ms | 161 ms | 194 ms |
| 256 MB, twelve queries together, more than can be admitted | 45 | 70 ms | 201 ms | 201 ms |

The limit of 2 s holds, but the target of 100 ms at p99 is not met. At 2 GB only the joins, aggregations and sorts that can spill take longer; scans, cross joins, pattern searches and
queries blocked on credit end within 50 ms. At 256 MB the serial collector adds pauses of about 80 ms.

## Faults

All runs use [`bench faults`](../docs/benchmarks.md#faults), 20 million rows, TLS, two coordinators and eight workers, on AMD EPYC virtual machines. On one machine,
all nodes and the clients share 8 cores. On separate machines each node has 2 cores, and their speeds vary.

| Run | Options | Result |
|---|---|---|
| One worker at a time is killed, paused or cut off, 12 times, at half of the peak of 11,076 light queries a second | `--rolling --kind KILL,PAUSE,CUT --rate 5500 --clients 512 --memory 1GB`, light clients only | None of 1.4 million queries failed. The worst p99 of a 5 s window was 274 ms (264 and 643 ms in two other runs), and the median 143 ms. 68 queries took over 1 s, and the slowest 2.7 s. |
| Rolling restart under mixed load | `--faults 8 --rolling --kind RESTART --rate 1000 --memory 1GB` | No query failed. The worst window's p99 was 253 ms. |
| 200 faults of all kinds in 15 minutes | `--faults 200 --interval 4.5 --memory 256MB` | No violation. A query stayed on a failed worker for 8.1 s at most. 56 results resumed after rows had left. |
| A 31-minute soak with 210 faults, on six workers | `--faults 210 --interval 8.6 --workers 6 --memory 2GB --resources FILE` | No violation among 198,000 requests. On the worker that was never restarted, the medians by third were 2,276, 2,286 and 2,309 MB resident, 47, 62 and 53 MB of heap outside the cache, 37 threads, and 120 to 121 file descriptors. Its disk cache stayed empty. |
| 222 faults on separate machines: power loss, pauses, partitions, slow disks, delay and loss | `--url`, `--rate 300` | No violation among 480,000 requests. The longest time without progress was 21.3 s. |
| 72 more there | The same | No wrong result. The checker reported two connection attempts that timed out after 5 s, when their coordinator lost power. |

Under such a rate of faults, the light p99 exceeds 1 s in some windows: a paused or cut-off coordinator holds its clients' queries for as long.
