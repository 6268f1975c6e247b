# Reading from the segment store

**Problem.** A split listed its manifests, so one query of the largest tenant took up to 1.1 s and 62 MB on a coordinator at 179,000 manifests. A miss had nine routes,
chosen by load and elapsed time. With a shared store, a scan must also combine one log for each table and one for each partition, which no commit changes together.

## A snapshot

| Option | Outcome |
|---|---|
| The split names a version of every log that it reads | The coordinator would have to follow all partitions' logs. Not built. |
| The worker reads exactly the named version of the table's log | It would replay history for each older snapshot. Not built. |
| **The split has a row id limit, masked ranges, deleted parts and unindexed parts** | Any later version of the table's log serves, with any version of a partition's log that has consumed what the table's has retired. |

The coordinator keeps the difference between a snapshot and a log, and follows changes of either. With 500,000 parts in 166,666 manifests, 31 of them unindexed, selecting and
encoding the splits of 128 key ranges took 0.23 to 0.73 ms of CPU time and 58 kB, in four rounds of 1,000. That omits placement and the rest of the start messages.
Parts with Iceberg deletes are all listed, once for each session and change, so that part of the difference is not bounded yet.

A purge can remove rows that an old split still needs, and the log has no path from which to read them. The worker could not have repaired a damaged segment either: it may have
delivered some of the rows, and the row ids that would tell which are in the damaged object. So both fail the attempt, and the coordinator plans again, on a later log or on
the files. One mechanism thus covers damage, deletion and outages. It cannot help a result that has begun.

`SegmentReaderTest` interleaves arrivals, removals, returns, double indexing, compaction, purges and retirement with pinned queries on outdated workers. It found that the first column of
an in-memory table had the id of the row id column.

## Pages

| Option | Outcome |
|---|---|
| A page is a whole column of a section | A query of the last hour would read 4 million rows of each column. |
| A column that spans pages | Every kernel reads one array, and strings cross blocks. |
| **A run is a stripe: rows that lie in one page of each column** | The kernels are unchanged. Partial results need only the heads, so a reused span pins no page. |

A read tries to pin what it needs, loads its misses together, and tries again, so hits and misses share their code. A mask is computed from pages that its requester has pinned.
A batch of loads fails with its first error, which would have released those pages during the computation and cached a wrong mask. Each computed value is therefore requested by itself.

## Dictionaries and the tail

Rows with other codes make operators hash all keys, so level 0 and the tail add their values to the loaded dictionary. Its last codes then differ from those of the store's next version, which
gets a new id and voids the tenant's states. That happens once for each compaction. A table from the store's codes to the worker's would keep the id; it was not built.

A tenant has a few rows in each arriving file, so a scan copies them, and those of small level-0 sections, into one run. That is not cached, and costs in proportion to the tenant's tail.

## Wrong guesses

These showed on 32 machines with two cores each.

| Guess | Measured | Change |
|---|---|---|
| A key range can stream its rows from unindexed files | Each of 32 owners decoded the same row groups: 398 GB were read for 68 GB | Such splits are divided by manifest. |
| Priorities let small streams pass large ones | They waited 11 s at the median, since each step blocked one of two I/O threads | Large scans share half of those, oldest first. Small remote ones use virtual threads. |
| Owners should prefetch level 0 | That moved over half of all bytes during indexing | Nothing is prefetched while an eighth of the rows are in level 0. |
| A query can load an arriving file | Storage took 72% of small queries' time, and the median rose from 22 to 92 ms | A coordinator announces arrivals and commits, and waits up to a second. |

The gains of these four changes have not been measured: indexing under load, and arrivals, have not run on those machines again.
The carriers of virtual threads inherit their priority from whichever thread first needs them. On one worker all had nice 10, so a worker with a store now starts them itself.

## The warm rate

`bench run` with 8 clients on the dashboard workload's 20 million rows: two workers of 2 GB and a coordinator on three cores, and a store in a directory. The two clusters ran
alternately for 10 s each, after five minutes of warm-up. Other work kept the machine's load average at 70 to 100, so these runs show no more than that both paths are close.

| Queries a second | Private cache | Segment store |
|---|---|---|
| Reuse off | 2,423; 1,920; 2,036 | 2,913; 1,969; 1,006 |
| Reuse on | 1,486; 1,605; 1,881 | 1,692; 1,850; 2,309 |

Earlier runs on 60 million events were worse without reuse: 864, 1,588 and 1,849 against 364, 927 and 1,225. The cluster with the store had been idle for 14 minutes, and stalled for 3.5 s in
its first two runs; the cause was not found. The answers of these runs were not checked. Those of other runs, on a directory and on S3 with arrivals, equaled DuckDB's in samples of 60, 25 and 30.
Less memory than data has been compared only on 32 machines, in one run each: 515 light queries a second against 200, together with changes to admission and exchanges.
