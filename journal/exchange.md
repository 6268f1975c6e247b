# Exchange: one credit stream for each pair of nodes

## Problem

At the customer's load a worker has 6,400 live instances, and 327,680 inbound channels if every pair of partitions had one. Two 32 KB buffers for each channel
would be 20 GiB, and one end-of-stream message for each would be 328,000 messages a second. Yet a stalled client must stop the scans, no buffer may be
unaccounted, and a small exchange should not wait a round trip for credit.

## Options

The options that lost were rejected by the arithmetic above and by other engines' reported failures. They were not built or measured.

| Question | Chosen | Rejected |
|---|---|---|
| Unit of a stream | An exchange and a pair of nodes. A frame carries all partitions of the receiving node. | A pair of partitions: buffers and messages grow with the square of the partition count. |
| Unit of credit | Cumulative bytes, backed by reserved memory. A repeated grant is harmless. | A count of batches, which does not bound memory. |
| First frames | Up to 64 KB draw on a 256 KB allowance for each peer. | A grant first, which costs a small exchange a round trip. A window for each stream, which idle streams would hold. |
| Later frames | The sender announces its backlog and the receiver grants, independently of the allowance. | One window for each connection, which stalled streams can exhaust. |
| Flow control by TCP | None: a receiver always reads its sockets. | Pausing reads, which stalls every query on the link. |
| Within a node | Batches pass by reference. | The same encoded path as between nodes. |
| Ordered merge | Each node merges its own runs, so a stream carries one run. | Several runs in one stream: the merge could need the run that is queued behind a full one. |

The last frame carries the row count and checksum, which the receiver verifies. `experiments/deadlocks` removes backpressure, and the separate budget of each input,
to show that the tests then fail.

## Measurements

With 1,000 queries of five 64-partition stages stalled on eight workers, no rows were scanned in 10 s, no worker used over 1.1% of a core, and the thread count was
that of the idle cluster. All results were then read correctly in about 5 s. [scale.md](scale.md) continues at 200 workers.

## What went wrong

- **The kernel is a buffer too.** A stalled client held 4 MB in its socket, outside any account. Links and client sockets now set `TCP_NOTSENT_LOWAT`.
- **Tiny batches.** With 8 KB of buffer for 64 partitions, four shuffles cost about 10 microseconds a row on a loaded machine. The presumed cause is that a flush gives
  each partition about five rows.
- **An exchange drops dictionaries.** A one-tenant `count(DISTINCT)` over 5.7 million rows cost 555 ms of CPU when it was partitioned, and was both cheaper and faster as one
  instance, which stays on codes. The placer now keeps more of one tenant's rows on one instance.
- **Shuffled joins on one worker** dominated four TPC-H queries. A third plan form lets the instances of a single worker share one table, with no exchange (hash-join.md).

## A closed exchange did not reach the scans

In `bench stall`, 140 queries scanned 6.8 billion rows after their `LIMIT` was satisfied, while no client read. A sink learned that its consumers had closed only when it ran.
That query has four join keys, so 60 of a stage's 64 instances never got a row and never ran. They kept their inbox open, and the four closed partitions dropped all rows,
which also removed the backpressure. A reading client hid this, because a complete result cancels the attempt.

The inbox and the sender now wake every producer of an output when it closes. `DeadlockShapeTest.satisfiedLimitStopsTheScansBehindParkedPartitions` scanned all 200,000 rows before,
and under 20,000 after. The earlier test of this shape had distinct keys, so all of its partitions ran.

## Later work

[exchange-credit.md](exchange-credit.md) and [exchange-codes.md](exchange-codes.md) replace the rules for later frames and for dictionaries.
Forcing 64 partitions on four workers lowered light throughput from about 3,300 to 322 and 385 queries/s; see [partitioned-light-queries.md](partitioned-light-queries.md).
Light queries beside heavy shuffles are the subject of [isolation.md](isolation.md).
