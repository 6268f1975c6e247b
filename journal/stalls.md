# The recorded stalls, on 8 cores

Each case was scaled down and run once, on virtual cores of a machine whose other cores were busy. No answer was compared with DuckDB, except under `bench faults`.
CPU shares are of one core, from the kernel's times of each thread.

| Recorded | Attempt | Result |
|---|---|---|
| Queries of 90 to 120 s and rereads on 16 workers ([sizing](../docs/sizing.md)) | 8 workers of 160 MB on 4 cores, 1.3 GB of files, 16 clients, 220 s from cold | The cores were saturated throughout, mostly by compilers, I/O threads and the collector. The slowest query took 57 s in the first minute and at least 20 s later. Reads rose with a new [placement map](bugs/placement-maps-keep-changing.md). That this caused the original is not shown. |
| Unsorted wide files never settle | As recorded | Two causes: [merges](bugs/merged-groups-are-reread.md) and [deferred loads](bugs/deferred-load-starves.md). |
| Rereads on many small workers | 12 workers of 128 MB, files in arrival order | Reproduced, and [partly fixed](bugs/placement-maps-keep-changing.md). |
| A backlog in a rolling restart | `bench live` at 500 of 1,068 queries/s, 4 workers and the clients on 4 cores, 10 million rows, three restarts, [one fix](bugs/new-worker-idles-beside-backlog.md) applied | No lasting backlog. In the third restart p99 was 5 s and the slowest query 11 s, while cores were idle and two workers read 0.5 and 0.6 GB. Open. |
| p99 over 1 s under arrivals beside heavy clients | One node on 4 cores with its clients, `--start-second 1700`, 1,200 of 2,573 queries/s, 4 heavy clients, 80 s | p99 was up to 3.2 s for 15 s while the node loaded those files, then under 0.3 s. Not reproduced; a run of 30 minutes was not made. |
| Slow light queries on cold Iceberg workers | 6 workers, SeaweedFS and the clients on 4 cores, 130 s | Reproduced: 0.8 queries/s, up to 45 s. The cores were saturated. Virtual threads took 100 to 157% and the compilers 90 to 130%; over half of 1,092 samples of three workers were in `S3ObjectStore.readRange`, mostly for `ReadAhead`. That is the cost of requests in cold JVMs, and was left. |
| Replaced files under faults | `bench faults --seed 2 --workers 4 --threads 3 --faults 30`, 10 million rows | No violation; the slowest light query took 6.6 s. The long query still used its attempts, and failed with 58P01 after 356 s. |
| A coordinator of 1,000 workers stops | 24 workers under wide queries; 12 paused for 12 s, then 12 killed | Not reproduced: `/health` took at most 48 ms. This is far from the original's thousands of link failures. |

## Leads

| Lead | Result |
|---|---|
| 1,000 stalled queries take 14% of a core | `bench stall` gave 16%. Samples of 8 s show 6 to 7% at rest, and bursts of the heap's one-time pre-touch and of the collector, which its 20 s can include. |
| A worker's blocked standard error | Refuted: with a full pipe and a coordinator paused for 12 s, all queries were answered. |
| A blocked query log | Refuted: 20,000 queries were answered while the log was a FIFO without a reader. |
| 30 queries get 86% against a tenant of weight 3 | Reproduced. Weights hold within a level, and 14% is the floor of the lowest one; see [scheduling](../docs/scheduling.md#priority). The levels were inferred. Not changed. |
| `--tenant-concurrency` across a partition | Not run. Without a quorum, each side either allows the limit or refuses all of the tenant's queries. Not changed. |
