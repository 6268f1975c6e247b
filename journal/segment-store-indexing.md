# Indexing and compaction in the segment store

## Problem

Filling the private caches took 51 to 88 core-seconds for each GB of Parquet, and read the files 1.7 times on 32 workers ([the measurements](scale-of-release-0.5.md)).
The store must index each row once, in at most 25 core-seconds a GB, on workers with 1,250 MB beside their queries. With 500,000 files and 1,600 partitions, no partition's or query's metadata may list files.

## Decisions

| Subject | Chosen | Rejected, and why |
|---|---|---|
| Which rows a snapshot has | The table's log gives each row an id, ascending with its commits. A snapshot is a limit and some masked ranges, and a partition has one watermark for each table. | A bitmap of parts for each segment. With a file a second it grows with the files, and Iceberg deletes need each row's position anyway. |
| Order of level 0 | Sections are cut along the current partitions and sorted by time, in the format of segments. The readers of a later, finer map filter by key. | The order of the key's hash, which no split invalidates. It destroys the files' order by time, so every compaction and every scan of level 0 would sort. It also needs a second reader. |
| Dictionaries | One for each partition, tenant, column name and type | One for each partition. A small tenant's queries would load, and size their arrays by, the values of its whole bucket. |
| A key that is unique in its own table | The coordinator marks identifiers that a larger table repeats. | The cache's rule, which learns that from the first table that it loads. Segments are immutable, so the order of compactions would decide for good whether a join has codes. |
| Memory | One decoded column at a time, for a piece of rows. A piece whose strings exceed their estimate is read again as a smaller one. | All columns of a row group at a time. It needs about three times the memory for each row, and so gives each partition three times the sections. |
| A malformed column | The part does not list it, so a query that needs it reads the file and gets the error from there. | Storing the error. It would need its own rules for rows that a filter excludes. |
| An added column | A part records the names and field ids of its file. Any other column is NULL in it. | Indexing the table again, which the first version did. |
| Derived columns | A worker computes a path from a section's stored documents, and caches it. | Reading the files, which the first version did for every such query. Objects beside a segment would spare a new worker the parsing, and need demand tracking and commits; they are not built. |
| Erasing dictionary entries | An unused entry becomes a placeholder that no other entry equals. | NULL or a copy of another entry: operators and adoption rely on distinct entries. Recoding: one expired day would rewrite every segment with a user id. |

The alternatives in this table were estimated, not built, except where it says so.

## Speed

The data has the fleet benchmark's schema, in files of 8 million rows, with the 431 partitions of 32 workers. One thread indexes and then compacts into a local directory.
The machine's other cores were busy, and DuckDB took 12 core-seconds a GB to read and hash the sorted files. Each row of this table is one run, on 1.1 GB with 256 MB.

| Thread-seconds for each GB of sorted files | Index | Compact |
|---|---|---|
| Each column staged in the files' order, then gathered for each section | 19.5 | 12.3 |
| Values scattered into their sections as they are decoded; a source dictionary's entries hashed once for the piece; no move for inputs that are in order | 14.1 | 8.5 |

The three changes were not measured separately. In the first profile, gathers took 17% of the samples: with 32 key ranges, each section's gather loads the same cache lines again.
The first guess had been that hashing dominates; it was 13%.

With the 128 MB of a small worker's task:

| Files | Index | Compact | The whole process, with its compiler and collector | DuckDB's read |
|---|---|---|---|---|
| Sorted, 2.2 GB. Every file is there twice, so each compaction sorts. Three runs. | 13.5 to 14.3 | 13.1 to 14.2 | 33.9 to 35.1 | 11.7 |
| The dashboard workload, sorted by 3,000 tenants in each file, 1.6 GB. One run. | 21.9 | 10.7 | 44.1 | 13.3 |
| In arrival order, 0.64 GB. One run. | 19.6 | 15.9 | 55.4, of which about 15 is the compiler's fixed 10 s | 7.9 |

The files were read 0.95 to 0.98 times. Level 0 has 22 bytes a row for sorted files and 53 in arrival order; segments and dictionaries have 20 and 33.

The remaining profile is flat. Decoding Parquet is a fifth of it, and writing the objects a tenth. The next large step would be to let an undivided tenant's sorted rows skip level 0.

## On 32 machines

In the first run, indexing threads waited for 28 of 50 s in the read-ahead of single columns: each column of each piece opened a window of its own, with a request for each chunk, or 900 for a file.
A piece's row groups are now fetched together, in requests of 4 MB, while the previous piece is written. That holds the piece's compressed bytes in memory, about 24 a row.

The next run, without queries and with other changes too, indexed 124 GB in 165 s, had compacted it after 217 s, and read the files once. From its shares of the cores, the indexing threads took 29 core-seconds a GB, or 43 with the compiler, the collector and the S3 client. So the aim of 25 is not met.

## What failed

A worker with 107 MB for a task writes segments of about a million rows, which the policy counted as small. Each compaction would have rewritten all earlier ones, without enlarging them.
The compactor now keeps a segment that has 40% of what its memory allows.

Its memory estimate first used only the stored bytes. A merge of compressed strings would then have needed several times its limit, so each section also records its largest decoded column.
