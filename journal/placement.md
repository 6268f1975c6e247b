# Fan-out and placement

The *source sets* of this entry were later replaced by [manifests and file groups](file-groups.md), and its owners and replicas by [the placement map](placement-map.md).

## Problem

Most queries read few rows of one tenant, and are cheapest as one instance on the worker that caches those rows. A scan of all tenants needs every worker,
and a hot tenant must not overload its owner.

## Design

| Decision | Rule |
|---|---|
| Owner | Rendezvous hashing gives each placement key a first and a second owner. Adding or losing a worker moves only that worker's keys. |
| Rows for each partition | 500,000 by default, and 8 times as many for a one-tenant query. |
| Single instance | A query of at most 4 partitions, except one over all tenants and more than one partition while a thread is free: that gets 4 times the partitions, on one worker. A one-tenant query of at most 16 partitions too, if its owner has no free thread. |
| Fan-out | At most 256 workers and 1,024 partitions. A one-tenant query fills a worker's threads before it takes the next worker on the ring. |
| Forced partitions | `sluice.partition_count` takes 8 workers, and more only if the rows need them. |
| Worker range | A query runs on consecutive workers of the ring, from its key's first owner on. |
| Hot keys | If that range is busy and the key causes at least 5% of its work, the query goes to the least loaded of both owners' ranges and 3 sampled successors. The successors are twice the workers that the key's current load would fill. |
| Splits | Rendezvous hashing within the range, with bounded loads: a split goes to its owner unless that exceeds 1.1 times the mean row count. Large splits are divided by a hash of their source sets. |

[elastic-parallelism.md](elastic-parallelism.md) later changed when a query takes idle threads. These thresholds were chosen by reasoning, except for the load bound below.

## What a lost worker moves

A tenant's key moves only if its owner is lost. A scan of all tenants is balanced too, which moves more. The table gives the rows that change their worker when one is lost,
in shares of one worker, so 1 is the minimum (2 for a range, which also gains a worker). It is the mean over 16 lost workers, for 256 buckets of Zipf-distributed sizes
(`QueryPlacerTest`).

| Overflow goes to | Bound | 20 workers | 200 workers | Range of 64 in 200 |
|---|---|---|---|---|
| The next worker on the ring, in one pass | 1.1 | 2.2 | 14.8 | 5.0 |
| The next worker by rank, after all other splits | 1.1 | 2.2 | 9.6 | 4.1 |
| The same with parts of 1/16 of a share instead of 1/4 | 1.1 | 1.9 | 7.6 | 2.8 |
| The same with parts of 1/4 | 1.25 | 1.8 | 5.2 | 2.7 |
| | 1.4 | 1.4 | 3.0 | 1.8 |
| **The same, with the mean computed from a worker count of four significant bits** | 1.1 | 4.2 | 2.1 | 4.1 |

I expected the cascade of linear probing to be the cause, but it was the smaller part. Losing a worker raises every other worker's bound by 0.5%, and each full worker
then takes a different last split. A rounded count leaves the bound as it is for 15 of 16 changes near 200 workers, and changes it more at the sixteenth; 20 is such a boundary.
A looser bound would slow every scan to save rare moves.

## Forced partitions

An exchange among W workers has W × W streams, and each ends with a message. With one of 64 partitions on each of 64 workers, that is 4,032 messages for an exchange of a few rows.
Eight workers with eight partitions each need 56. Even so, the network's packet rate limits such queries ([scale.md](scale.md)). The throughput with 64 workers was not measured;
the stalled query, which does use 64, sends 22,200 messages.

## What went wrong

- **The rendezvous score was a sum of hashes**, because `VectorHasher.hashWords` is linear. Three workers owned 8, 67 and 181 of the 256 buckets.
  With the corrected score they own 74, 89 and 93.
- **Partitioning one tenant's query cost more than it gained.** At 200 million rows, on a shared machine, `summary` for a large tenant exchanged 5.7 million raw rows for
  `count(DISTINCT)`: 555 ms of CPU and 200 ms elapsed. The exchange drops dictionaries ([exchange.md](exchange.md)), so a single instance was both cheaper and faster.
  A one-tenant query now stays on one instance up to 16 million rows.
- **Every worker preloaded every tenant**, which multiplied cache memory and decoding by the worker count. Background loading now follows ownership.
- **All wide queries of one key ran on the same workers.** Only single-instance queries were spread, so 4,000 queries of 64 workers would have left 136 of 200 workers idle.
  With ranges chosen by load, each worker held 6,142 to 6,670 instances.
- **A hot key was replicated by its share of the work alone**, so on a nearly idle cluster of 1,000 workers all of them could decode the largest tenant. The count now follows the attempts in flight.
- **A scan of all tenants was divided into one split for each bucket and source set**, which is 43 million at 80 TB. The parts are now bounded by the worker count.
