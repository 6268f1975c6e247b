# Baseline

Later versions are measured against commit `81f575dcb39c328b60cd06a74d40b655d5810ed2`. It is the first commit on which all of the following
was seen to pass. Earlier ones gave the same answers but failed a unit test or the linter.

| Check | Result |
|---|---|
| `bin/test` on a fresh clone, with Java 17 as the default | Passed in 354 s |
| `bin/sluice demo` on a fresh clone | Passed |
| 18 dashboard queries, 200 million rows, through pgjdbc, one binding each | All match DuckDB on three workers, with planner-chosen fan-out and with 64 partitions |
| 22 TPC-H queries, scale factor 1 | Likewise |
| Checksums of those 40 queries on one single-threaded node | Equal to both cluster runs |

## Speed

The baseline, commit `8dfc746` and DuckDB ran alternately on 16 otherwise idle cores, with 200 million rows and 40 s of warm-up (`bin/compare DATA throughput duckdb-throughput`).

| Engine | Light queries/s | Slowest query of each run |
|---|---|---|
| Baseline | 1,607, 1,818, 2,065 | 8 to 11 s |
| `8dfc746` | 7,473, 7,506, 7,746 | 0.8 s |
| DuckDB, `threads=1` | 855 to 1,103 in six runs, median 990 | 0.5 to 0.7 s |

The next figures are single runs of a build about seven minutes younger than the baseline, which differs in join and function kernels. The machine was
a virtual AMD EPYC with the engine on 4 cores, and the data had 100 million rows.

| Figure | Sluice | DuckDB on its sorted tables |
|---|---|---|
| Light queries/s, 16 clients, after 40 s of warm-up | 1,093 | 362 (`threads=1`, 4 clients) |
| One client, p50 through pgjdbc | 0.78 ms | 5.2 ms |
| One client, p50 through HTTP | 1.2 ms | |

The first figure misled: a later run on the same node, with four heavy clients added, gave 1,897 queries/s. The cache was still loading
during the first. Throughput has to be sampled in windows until it is flat; cold-loads.md follows from that finding.

On a coordinator and four workers the same warm-up gave 114 queries/s. Besides the cold cache, a defect in the rendezvous score gave one
worker most of the buckets.

## Second workload

`workloads/observability` was first measured after the dashboard queries had been tuned: 755 light queries/s against DuckDB's 339, or 2.2 times, with 40 million
rows on 4 cores. JSON extraction and `row_number() <= 3` over a full sort had by far the highest mean latency. After the per-partition top-N (sort.md, windows.md), Sluice
gave 816 and 825 and DuckDB 231 on the same host. That is 3.5 times, but most of the change is DuckDB's variation between runs: against its better run it is 2.4 times. JSON extraction is still the largest gap.
