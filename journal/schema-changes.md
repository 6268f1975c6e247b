# A cache that survives a new column and a new coordinator

## Problem

On 16 cores the live benchmark kept 63% of the speed at rest, and on 4 cores 88%. I expected contention or a fixed cost for each query. A profile with 200 million rows on 7 cores had neither:
arrivals, merges and the collector took 3% of the CPU.

The cause showed by accident. When a run ended and removed its files, the node read 1.5 GB, which is the whole table. The arriving files lie in `arrival_day=` directories, so the first of them adds a Hive column.
Every cache identity contained the table's definition, so that column voided all segments, in memory and on disk. A warm engine began each live run with a cold start, which at 200 million rows
filled much of a 90 s run. Any `ADD COLUMN` did the same to a user.

## Options

| Option | Verdict |
|---|---|
| One cached table for all schemas, with a growing union of their columns | Not built. Positions of columns are part of extracts, advice, delete descriptors and derived columns. |
| Copy the segments in memory, and keep the identities | Not enough: with data three times the memory, two thirds would still come from Parquet. |
| Identities that do not depend on other columns, and only the disk tier carries the rows over | Every hot column would be read from disk at once, and a node without a disk tier gains nothing. |
| Both | Chosen. |

A part's id now hashes the *row order*: the location, and the tenant, time and shard columns. A column's id hashes all that binds it to files: its name, type, Iceberg field and default, and
the names that differ from it only in case. A table of the new schema copies a group from the old one on first use. The copy shares all arrays, so its cost is in proportion to the segments, not the rows.

Three identities must still include the schema. Partial results and decoded chunks name columns by name, and Iceberg can drop a column and add another of that name. Equality deletes name them by position.
A family of columns also recognized "another table" by its list of columns, so the new schema would have made every column a join key.

One worker of 4 threads, 50 million rows, warm, no disk tier; queries a second in the first intervals of 5 s of `bench live`. The machine had other load.

| Build | Before | 0 s | 5 s | 10 s | 15 s | Slowest query |
|---|---|---|---|---|---|---|
| Reloading | 3,773 | 1,291 | 414 | 1,626 | 3,031 | 4.0 s |
| Copying | 3,921 | 1,859 | 3,147 | 2,899 | 3,090 | 0.5 s |
| Copying, again | 4,744 | 1,882 | 2,702 | 2,727 | 3,660 | 0.7 s |

The first interval also contains the start of the client's JVM.

## A restarted coordinator

A new schema packs the files into manifests anew, and so does a coordinator that starts: in the order of their names instead of their arrival. [file-groups.md](file-groups.md) accepted that, because masks keep it correct.
I had not measured it. With random names, each group then has files in every manifest, a query scans it once for each, and a segment's two cached masks are computed again each time.

| Option | Verdict |
|---|---|
| Pack by modification time | Boundaries still shift by a file, and files that were copied in parallel lose their pruning by time. |
| Divide the groups along the new boundaries | Two coordinators with different boundaries would merge and divide them in turns. |
| A scan unites the views that it has of one group | Chosen. The union usually has all parts, and so needs no mask. |

The same worker after 20 minutes' files, about 9,600, with all queries ending at the present. Queries a second, one run each:

| Build | Before the coordinator's restart | After |
|---|---|---|
| One view for each manifest | 2,388 | 315 |
| United views | 2,619 | 3,122 |

Groups that span manifests are not merged any further. Windows that select more than two different subsets of a group still compute its masks repeatedly.
