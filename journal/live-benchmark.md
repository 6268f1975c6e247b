# The live benchmark

## Problem

Every earlier figure was measured on frozen files. Dashboards end at the present, on data that arrives all day, and an answer on such data has no single right value.

## Checking an answer

| Option | Outcome |
|---|---|
| Ask the engine which snapshot it read, and check that one | Rejected: it trusts the engine, and works for no peer and no earlier release. |
| Replay the arrivals into DuckDB, and check the answers of each state in turn | Rejected: an answer may combine states of three tables that never coincide in a replay. |
| Give each added row the number of its first state, and define a table's state as a view | Chosen. Any combination is one query, and deletions are predicates in the view. |

The checker tries the permitted states from the newest to the oldest. That costs up to about nine of DuckDB's queries for an answer at the default refresh interval,
but the first match also proves how stale the answer was. Few requests repeat, so ten minutes at 7,000 queries/s would take hours to check, and runs record a random sample.

The checker was checked against itself: on one node with a refresh interval of 5 s, 0 of 300 answers were wrong with a bound of 7 s, and 160 of 300 with a bound of 1 s.

The files are generated before the run, so that the generator takes no CPU from it. They use the macros of `generate.sql`. With another seed than the data's, the arrivals would favor other tenants
without any sign of it, so `live/setup.sql` refuses that.

A mistake: the demo compared its queries with DuckDB right after the benchmark had removed its files, and 2 of 18 still saw them. It now waits for the freshness bound.

## Commit 05161f3

4 cores of an 8-core virtual machine, 50 million rows, 10,000 new rows a second, 16 clients, 240 s, one run each (`bin/compare DATA live duckdb-live`).

| Engine | Queries/s | Worst 5 s | p99 | Worst p99 of 5 s | Wrong answers |
|---|---|---|---|---|---|
| One node | 610 | 3.0 | 450 ms | 7.7 s | 0 of 500 |
| Four workers | 19.6 | 7.6 | 6.2 s | 13.4 s | 0 of 53 |
| DuckDB, inserting | 228 | 143 | 97 ms | 130 ms | 0 of 500 |

## 16 cores

200 million rows, 64 clients, no reuse of results, three alternating runs. Queries a second.

| Figure | Commit 05161f3 | New cache | DuckDB |
|---|---|---|---|
| One node under arrivals, 90 s (dd8f6249) | 3,087, 3,418, 3,392 | 4,674, 5,484, 4,591 | 616, 693, 640 |
| Its slowest query, s | 3.0, 2.7, 2.9 | 9.1, 9.1, 7.5 | 0.8, 0.7, 0.8 |
| One node at rest, 20 s (dd8f6249) | | 7,121, 7,512, 7,461 | |
| Four workers on static files, 20 s (e2ac1cf) | 6,843, 8,361, 8,132 | 6,827, 6,949, 8,056 | 873, 1,000, 1,108 |
| The same with 64 forced partitions | 1,143, 1,161, 1,391 | 2,596, 2,414, 2,961 | |

The runs on 4 cores and 50 million rows overstated the gain: 7.6 times there, 1.4 times here, and 88% of the speed at rest against 63%.
The new cache stalls in every run, twice for a whole interval of 5 s, and 05161f3 does not. On static files a regression is possible, but the ranges overlap.
Of 300 sampled answers under arrivals, 05161f3 had one wrong and the new cache none.

### The stall

`MEMORY=48GB DURATION=70 BENCH_OPTIONS=--print-intervals bin/compare DATA live` reproduces it. On a machine that also ran a build, it lasted 20 s.
Thread dumps every 2 s show that the node was still preloading. One thread was in `pwrite` under the monitor of `DiskTier`, and up to 15 waited for that monitor, loads of arriving files among them.
The collector did not run.

I guessed that one write was blocked by the disk. That was wrong: with the cache on tmpfs the stall lasted 23 s, the writing thread changes between dumps, and the log grew by 1.66 GB in 14 s.
So all loads share one writer, of about 120 MB/s there, and each holds its claims until its records are written. I infer that the clients all end up waiting for such a claim.

The fix is in [write-behind.md](write-behind.md).

## 25 minutes at a fixed rate

One run: a node with 16 GB, 50 million rows at the start, 3,200 light queries a second in an open loop, and four heavy clients.
The node kept up for about nine minutes, with a median near 1 ms. Then its rate fell, to about 2,000 a second at the end, and the backlog grew to 230 s.
There were no errors, and none of 60 sampled answers was wrong.

### The decline is the workload's

Closed loops of 1,250 s with profiles, on 4 cores. All new rows fall into the dashboards' windows, so the mean query grew from 80,000 to 200,000 rows.

| Engine | Early | Late |
|---|---|---|
| One node | 5,592 queries/s at 93,000 rows each: 520 million rows/s | 2,509 at 198,000: 497 million rows/s |
| Four workers | 4,372 at 111,000 | About 3,500 at 174,000 to 197,000 |

At the end the node spent 2.5% of its CPU on arrivals and merges, 1.2% on the collector, 1% on listings, and 4.2% on finding the segments of 38 groups. So a perfect cache would gain 9%.
Memory grew by about 65 bytes for each new row; it cannot be flat before the cache is full.

A fixed rate must therefore be judged against the capacity at the end of the run. By these figures, 70% of the first ten minutes' rate saturates one node after about 810 s.
Only the reuse of partial results avoids that, and these runs turn it off.

That does not explain everything. Six later runs of 30 minutes beside heavy clients, at 34% to 67% of the first ten minutes' closed-loop rate, all had intervals with a p99 over 1 s
([figures](earlier-measurements.md#arriving-files)). The profiles above have no heavy clients, so their part in this is not measured.

The gap between 4 and 16 cores had another cause: [schema-changes.md](schema-changes.md).

## On 16 cores, against 61a7ec11

One node, 200 million rows, 64 clients, after 30 s of warm-up; alternating runs, in queries a second.

| Build | Seconds | Under arrivals | Slowest query, s | At rest |
|---|---|---|---|---|
| 61a7ec11 | 70 | 4,703, 5,182, 7,393 | 7.4, 8.7, 1.1 | |
| 3718a576: disk writes follow the load | 70 | 6,396, 6,266, 6,835 | 2.4, 2.8, 2.0 | |
| 61a7ec11 | 45 | 3,355, 6,541, 6,626 | 8.7, 1.0, 4.7 | 7,384, 7,580, 8,602 |
| 5a65a026: the cache also survives a new column | 45 | 7,690, 8,414, 7,271 | 2.3, 1.9, 2.8 | 8,991, 9,245, 8,349 |
| DuckDB, inserting | 20 | 699, 775, 647 | 0.8 | |

That is 86%, 91% and 87% of the rate at rest, and 11.0, 10.9 and 11.2 times DuckDB. The runs are far shorter than the benchmark's 10 minutes. The slowest query at rest takes 0.4 s; the 2 s under arrivals are unexplained.

Four workers on static files alternated likewise: 6,624, 7,923 and 7,160 on 61a7ec11 against 8,880, 8,731 and 8,376 on b4e88715, and with 64 partitions 2,356, 3,052 and 2,791 against 3,345, 3,276 and 3,291.
DuckDB had 1,000 to 1,179. One run of 5a65a026 on another machine gave 10,704, 4,175 and 934.
