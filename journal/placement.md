# Fan-out and placement

## Problem

Most queries read few rows of one tenant, and are cheapest as one instance on the worker that caches those rows. A scan of all tenants needs every worker,
and a hot tenant must not overload its owner.

## Design

| Decision | Rule |
|---|---|
| Owner | Rendezvous hashing gives each placement key a first and a second owner. Adding or losing a worker moves only that worker's keys. |
| Rows for each partition | 500,000 by default, and 8 times as many for a one-tenant query. |
| Single instance | A query of at most 4 partitions. A one-tenant query of at most 16 partitions too, if its owner has no free thread. |
| Fan-out | At most 256 workers and 1,024 partitions, unless `sluice.partition_count` sets the count. A one-tenant query fills a worker's threads before it takes the next worker on the ring. |
| Hot keys | If the first owner has no free thread and the key causes at least 5% of one worker's work, the query goes to the least loaded of both owners and up to 3 sampled successors. |
| Splits | Consistent hashing with bounded loads: a split goes to its owner unless that exceeds 1.1 times the mean row count. Large splits are divided by source set. |

These thresholds were chosen by reasoning; no sweep of their values is recorded.

## What went wrong

- **The rendezvous score was a sum of hashes**, because `VectorHasher.hashWords` is linear. Three workers owned 8, 67 and 181 of the 256 buckets.
  With the corrected score they own 74, 89 and 93.
- **Partitioning one tenant's query cost more than it gained.** At 200 million rows, on a shared machine, `summary` for a large tenant exchanged 5.7 million raw rows for
  `count(DISTINCT)`: 555 ms of CPU and 200 ms elapsed. The exchange drops dictionaries ([exchange.md](exchange.md)), so a single instance was both cheaper and faster.
  A one-tenant query now stays on one instance up to 16 million rows.
- **Every worker preloaded every tenant**, which multiplied cache memory and decoding by the worker count. Background loading now follows ownership.
