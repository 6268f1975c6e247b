# Dividing a large tenant

## Problem

A tenant belonged to one bucket, and so to one worker. At 2 billion rows, the dashboard's largest tenant has 4.7 GB of Parquet and causes half of all scanned rows.
Replicas cannot spread a tenant that exceeds a worker's memory: each of them would read it from disk.

## Options

| Division | For | Against | Verdict |
|---|---|---|---|
| By the hash of a key | Any time range is spread evenly. Joins, groups and `DISTINCT` on the key need no shuffle. | Each owner reads all of the tenant's row groups, and keeps a part. | Chosen. |
| By manifest | Each row group is read by one worker. | A manifest is a time range, so a query of one day has one worker, and recent days are hot. Joins and `DISTINCT` shuffle. | Built as [a patch](../experiments/manifest-shards/divide-by-manifest.patch). |

A worker caches a shard as a table of its own, which is the source table behind a row filter. File groups, merges, dictionaries and the disk tier therefore needed no notion of shards.

## Measurements

200 million rows on four workers with 2 threads and 800 MB each, which share 8 cores with the clients. The data is about twice their pools. Runs of 15 s follow 200 s of warm-up,
on one cluster for each division.

| Division | Light mix, queries/s in 3 runs | Its p99 | `large-tenant` with one client, p50 in 2 runs |
|---|---|---|---|
| By hash | 1,551 to 1,585 | 75 to 82 ms | 12.7 ms |
| By manifest | 749 to 791 | 230 to 265 ms | 25 to 28 ms |

The patch is not tuned, and it divides only the largest table.

Division costs a fan-out for each query, so it is only for tenants that need it. On four workers whose memory holds all data, dividing the hottest tenant made its
queries 37% faster, but the mix 25% slower than replicating it. With the chosen thresholds, that cluster divides nothing. In five alternating runs of 15 s on 4 cores and 50 million rows,
its mix had 4,097 to 4,362 queries/s with the map, and 3,981 to 4,328 with rendezvous hashing alone.

## What 16 machines showed

| Fault | Effect | Correction |
|---|---|---|
| A shard's load reserved memory for the whole tenant. | It was refused, and every query streamed the tenant from storage. | The estimate is multiplied by the shard's share. |
| Each shard's table kept the footers of all files. | They took much of a small pool. | Footers are released 15 s after their last use. |
| A suspected worker lost its units at once. | Busy workers are suspected often, and each change paused the loads of standbys for 30 s. | Suspicion changes where queries go, but not what workers load. |
| A query never put two shards on one worker. | With a shard on every worker, none could leave the slowest host. | A shard may leave an overloaded worker. Allowing it always took a four-worker mix from 3,400 to 1,900 queries/s. |

## Open

Filling 16 empty workers read 290 GB for 55 GB of data, because n owners each read a divided tenant. By arithmetic, 200 workers would read the dashboard's data about 24 times.
One worker should decode a row group and send each owner its rows, as is done for arriving files.
