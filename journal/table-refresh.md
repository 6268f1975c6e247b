# Refreshing tables, and Iceberg while data arrives

All figures are single runs on virtual machines of 8 cores, with 4 for the engine. S3 is `experiments/catalog/MemoryS3.java` with 30 ms for each read.

## One task for each table

One loop refreshed all tables on an I/O thread, so a 403 for one table froze the others, and a failure served the old snapshot without limit.
Each table now has its own task, and requests that arrive during a run share the next.

A paused coordinator and a hanging object store both make a snapshot old. Refreshing before every query on an old snapshot would make each wait for the hanging store,
although the old snapshot may serve. So a pause is detected separately, as a gap between two checks that are 100 ms apart.

## Cost in proportion to the change

iceberg-core's scan planning reads every manifest for every snapshot, and its index of delete files is not public. Manifests never change, so their entries are kept,
and the specification's matching rules are implemented in `DeleteIndex`. A refresh still makes a few passes over all files in memory.

S3 returns 1,000 keys for each request, and each page names the next: 100,000 files take at least 3 s at 30 ms. Later listings request pages concurrently from keys of the previous one.
Ending each range at a boundary key would trust the server's key order. Joining overlapping pages at a key that both contain does not.

`experiments/catalog/freshness`: 100,000 files, 8 new ones a second, an interval of 1 s. The time runs until a tenant's query has returned the new rows.

| Form | Ready after | Median | Maximum |
|---|---|---|---|
| Local directory | 9 s | 1.09 s | 1.67 s |
| S3 prefix | 115 s | 1.25 s | 6.4 s |
| Iceberg on S3, release 0.1.0 | 212 s | 6.13 s | 8.2 s |
| Iceberg on S3 | 113 s | 0.98 s | 5.7 s |
| The same with 96 concurrent footer reads instead of 32, and 64 instead of 16 on workers | 47 s | 1.13 s | 3.9 s |

Except for the release, the maximum is the first query. It runs on a cold node, and the new files share a manifest with about 1,700 old ones. The roofline of the start is 100,000 × 30 ms / 96 = 31 s.

## A million files

`experiments/catalog/run` no longer sustained 1,000 queries/s, on shared cores. Directories are listed in text order, so many manifests of 2,048 files span a tenant without holding it,
and 85% of the samples searched their row groups. Bounds for blocks of 32 row groups raised four clients from about 800 to 1,430 queries/s.

A refresh of that table takes about 15 s. Its files are hard links, so each new one changes the status of 3,000 others and costs a second pass. The p99 is 98 ms, where release 0.1.0 had 5.4 ms
on another day; that has not been profiled.

## The live benchmark as Iceberg

`bench live --iceberg`: 50 million rows, 10,000 new ones a second, 16 clients, from an empty cache.

| Change | One node |
|---|---|
| None | 0.1 queries/s. Queries took 166 s. |
| Equality deletes skip row groups by their bounds, compare vectors, and read up to 48 files at once; nearby column chunks share a request | 3,000 queries/s after 115 s, then 3,900 to 5,000 |
| A stream requests its tenant column together with the row group's other columns | 3,000 queries/s after 95 s |

Before the first change, one user's deletion read two columns of all 400 row groups, one request at a time. The parts of that change were not measured separately.

Thread dumps of the cold start showed I/O threads waiting for S3, so four for each core were tried (the commit "Run more I/O threads for remote data"). That was a wrong guess:

| I/O threads | One node reaches 2,000 queries/s | Four workers do |
|---|---|---|
| One for each core, at least two | 75 s | 140 s |
| Four for each core | 105 s | 130 s |

With more threads the cores were saturated by decoding. Each of four workers decodes nearly every row group of the sorted files, because tenants of all buckets share them.

Steady state, timed for 100 s, with both runs of a pair on one machine. All 1,219 sampled answers were right.

| One node | Live | At rest | Ratio | Worst p99 of 5 s, live |
|---|---|---|---|---|
| First machine | 5,210 queries/s | 5,024 | 104% | 56 ms |
| Second machine | 2,938 | 3,679 | 80% | 125 ms |

Four workers on the same cores gave 1,922 and 2,217 queries/s live, and 1,539 and 1,525 at rest. The warm-up of 150 s was too short for the runs at rest,
so those pairs give no valid ratio.

Each worker resolves an equality delete by itself, so the bytes read for it grow with the number of workers. Resolving it once on the coordinator would avoid that,
but would add the reads to the refresh, whose time is bounded. Evaluating it on cached columns would need no reads, and is not built.
