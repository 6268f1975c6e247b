# The production benchmark

## Problem

All headline figures were of data in memory. The customer has three times more data than memory, arrivals and heavy queries at all times. Measuring that took
several scripts, none of which checked answers or ran DuckDB.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| Load generator | `bench run` and `bench live` as child processes under `taskset` | Threads of one JVM: DuckDB needs the engine's cores and the clients the others, and a JVM sizes its own threads by its first affinity. |
| Starting the cluster | The measured release's own `bin/sluice` | The launcher in process, which would give another release this one's JVM options. |
| Counters of a phase | Samples of every second, cut to the timed window | Differences around the process, which include the answer check and the removal of the arrived files. |
| End of the fill | The nodes' `fill_percent`. In a release without it, 10 s without source reads or growth of the disk tiers | `/ready`, which commit 0d8e8795 reports with a quarter of the data on disk. |

Its figures include the kernel's page cache, unless it has `--node-option disk-cache-direct-reads=true`.

## Commit 0d8e8795

450 million rows (12.4 GB, seed 61), four workers of 987 MB on 8 cores of an idle AMD EPYC virtual machine, `--duration 75 --warmup 15`, reuse off. Three runs, without steal time, errors or wrong sampled answers.

| Phase | Light queries/s | p99, s | Slowest, s | Heavy queries ended | Source reads, GB |
|---|---|---|---|---|---|
| `COLD`, 25 s | 12, 13, 12 | 26 to 27 | 26 to 28 | | 9.6 to 10.0 |
| `LIGHT` | 476, 460, 397 | 0.6 to 0.8 | 2.3 to 2.6 | | 0.05 to 0.07 |
| `HEAVY` | | | | 4, 4, 4 | 0 |
| `MIXED` | **88, 161, 131** | 1.8 to 2.5 | 32 to 80 | 0, 0, 0 | 10.5 to 15.4 |
| `DUCKDB` | 219, 197, 209 | 0.5 to 0.6 | 1.4 to 1.6 | | |

The fill read 4.85 times the data and stored 2.33 times. Neither kind of query reads much Parquet alone; together they read the whole data set once in 75 s,
which agrees with the fallback to streams under memory pressure. Light queries alone read 3 MB each from the disk tiers.

## Warm-up changes the result

Leaving out `LIGHT` and `HEAVY`, with `--duration 45`, was expected only to save time. Commit 0d8e8795 then gave 22, 22 and 30 light queries a second in `MIXED`, and commit 332fc62b gave 43, 132 and 53,
with 2.5 to 4 GB of source reads. Its fills had read 0.85, 0.97 and 0.85 times the data. The probable cause is that a fill loads only hot columns, and 15 s of `COLD` at 3 queries a second do not make all of them hot.
So the end of the fill does not show that the disk tiers hold every column that the workload needs.

## After the first redesign, and after profiling it

One long run of commit 65c8f0b7 gave 944 light queries a second alone and 204 in `MIXED` (p99 2.3 s), below the 321 and 378 of earlier commits. One heavy query ended in `HEAVY`.
That code had been tuned on one worker without arrivals, which predicted none of this. Two workers with half the data and with arrivals did: their profile led to
[full heaps](full-heaps.md), [self-contained arrivals](self-contained-arrivals.md) and [spills by key](spill-by-key.md).

With those and the [fill by unit](disk-fill.md), commit 6eeb98dc gave 798, 844 and 974 (seed 82), alternately with 24, 58 and 45 of commit 0d8e8795. The changes were not timed apart at this scale.
All 8 cores are busy, and the disk tiers supply 1.0 to 1.2 GB/s. Light queries alone read 0.8 MB and take 6 to 7 ms of CPU time each, so they alone already miss 10 times DuckDB's rate.
Half the scale gave 1,031 on half the cores, because its tenants have half the rows: its rates do not carry over.

## The check of heavy answers

At full scale the check ended with "Invalid Input Error: Invalid result set" in two of three runs, whenever its sample held `heavy_page_reach`. DuckDB's driver reports every failure of a streamed result that way.
Without streaming, the message names the limit of its spill files: with 24 threads and 8 GB, 16 GB of them do not suffice. With 30 GB the query ends in 48 s. The check now has a third of the machine's memory.

## Beside DuckDB

Commit fbcefe02 answered 903, 884 and 934 light queries a second in `MIXED`, alternating with DuckDB's 197, 208 and 207. Its heavy queries kept 10% of their rate alone, which was 13 a minute.
