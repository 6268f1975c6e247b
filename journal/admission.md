# Admission and cancellation

## Problem

Several coordinators share workers and have no leader. A query must get memory on all its workers or none, without deadlock or starvation, and a light query has one round trip to start.

## Design

Workers decide, and the request rides on the start message. A refused attempt releases everything and then queues for its workers one by one, in order of node id.
Retrying the whole start would starve wide queries: with 2% refusals on each of 64 workers, 27% of attempts pass. That figure is computed, not measured.

The minimum is small, about 300 kB for a light query, so that a thousand parked queries fit on a small worker. It does not cover Parquet decoding, which only a cold query needs.

## When the minimum is too small

Three workers with `--memory 256MB`, 200 million rows.

| Load | Policy after 53200 | Result |
|---|---|---|
| A burst of 4,096 cold light queries | One retry with 8 times the minimum | 726 retries, 7 failures |
| A burst of 10,000 | Retries until the minimum is a sixth of the pool | 544 retries, no failure, 648 refused by the full queue |
| Eight heavy dashboard queries on 512 MB row groups | The same | 4 failures: a scan holds up to 39 MB of dictionaries and decoders |
| Eight TPC-H queries on such row groups | The same | 2 of 24 failed |
| Both | A last attempt with 45% of the pool, which excludes other heavy queries | No failure |

The last row also has numeric dictionaries reserved at 9 bytes an entry instead of 17; I did not measure the two apart.

An allowance of 2 MB for each starting attempt, returned when it parks, would avoid most retries in a burst. It was drafted and never run. It would let a 256 MB worker
start only about 45 queries at a time, warm ones too, and it guarantees nothing, whereas no other query can take a minimum.

## Cancellation

`bench cancel` cancels queries in nine states by five methods, and polls every node's metrics until they are zero. One round of polling takes about 8 ms, which the figures include.

| Workers | Cancellations | p50 | p99 | Maximum |
|---|---|---|---|---|
| 256 MB, before slices, loaded cores | 48 | 41 ms | | 1,491 ms |
| 256 MB, reserved cores | 315 | 19 ms | 161 ms | 194 ms |
| 2 GB (ZGC) | 315 | 16 ms | 167 ms | 279 ms |
| 2 GB, after 45 for warm-up | 270 | 19 ms | 120 ms | 309 ms |

I expected the serial collector to be the whole tail, since each 256 MB worker made a full collection of 80 ms every 2.3 s. ZGC alone changed nothing.
After a warm-up, all eight cancellations over 100 ms were of queries that spill. Deleting their files is the likely cause, but I did not profile it.
