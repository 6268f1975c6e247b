# Hash join

All times are from a 32-core virtual machine that nine builds shared (load average 25 to 45 unless noted), pinned to four cores. Runs of one build
differed by up to a factor of two, so only large ratios mean anything.

## Problem

A dashboard join probes a tenant's users, up to 433,000 rows, with up to 6 million events, and has a budget of about 2 ms of CPU on average.
The same operator must join 60 million rows, share a table between threads, and spill.

## Design

**Index after collecting.** The table is indexed once its row count and key bounds are known. Nothing is rehashed, the kind of index follows from the data,
and indexing splits into steps that any instance can take. The aggregation's key table grows as it inserts and has one writer, so joins do not use it.

**One chain abstraction.** Every index leads from a left row to a chain of right rows. One prober then serves ten join types, hash, range and nested-loop
joins, and the multi-pass fallback of a spill. All chains of a batch advance together, so their cache misses overlap.

**Hash collisions are chains too.** A slot is one long: a tag and a row. Keys with equal tags share a chain. The build compares each row with the one that it
displaces; if all agree, which is nearly always, a probe verifies only the head. Otherwise key equality becomes a filter on pairs.

## Dashboard joins

Mean CPU per query over 600 bindings, 200 million rows, one compute thread. The aggregation and the scans changed in the same hour, and are included.

| Change | `segment_activity` | `company_value` | `channel_revenue` |
|---|---|---|---|
| Hash table of values, one lookup per left code (1,200 bindings) | 18 ms | 20 ms | 4 ms |
| Index the codes of the dictionary that the tables share | 7.0 to 9.3 | 14 to 18 | 3.0 to 5.9 |
| Inline index, a stable build side, and the aggregation emitting codes | 5.7 to 7.1 | 6.2 to 8.4 | 1.6 to 2.0 |

After the second row, 44% of `segment_activity` was two dependent reads from arrays of 1.7 MB: code to row, and row to segment. The inline index
replaces them with a bitmap of 54 KB and an array of 433 KB, and those two reads became 21%. The third row's changes were not timed separately.

Which encoding the left keys have is unknown when the table is built. Building both indexes would cost the hashing that codes avoid, so the index of values is
built by the first left batch that needs it.

## The plan that the first request chose

After one restart `segment_activity` took 32 to 44 ms, with no change to the operator. Its plan was cached from a one-day binding, for which
events were estimated to be fewer than users, so every later request built a table of up to 6 million events and walked its chains (46% of the profile).
The estimate of a one-tenant scan is now the geometric mean of the sampled estimate and all of the tenant's rows.

## Runtime filter loop

A bitmap test of 2,048 random values, 5% passing, best of 60 runs of a standalone loop:

| Loop | ns per row |
|---|---|
| One branch-free pass to flags, then a vector compress | 1.94 |
| 64 tests into a mask, then its set bits | 1.43 |
| A branch for each row | 0.81, but it depends on the share that passes |
| Separate passes for offsets, bit tests and the compress (chosen) | 0.67 |

The mask was a wrong guess: it was written to avoid dependent stores, but the offset arithmetic only vectorizes in a pass of its own.

## Shared builds

Instances append to one store under a lock. In `heavy_company_usage`, interning the strings of 5 million rows under that lock was about 10% of the query's
profile, and serial. Each instance now looks strings up in a concurrent map before it takes the lock, and only new values are added under it. The map costs
about as much CPU (9%), in parallel. Copying rows is still serial. Stores for each instance, merged at the end, were not built: they need the memory twice.

A broadcast reader that closed early first counted as finished. That was wrong, because its exchange source may hold a batch. The build now never completes in that case.

## Spilling

With three workers of 256 MB, every TPC-H query at scale factor 10 and every heavy dashboard query at 200 million rows returned the checksum of a run with 12 GB,
alone. So did eight submitted at once (TPC-H queries 3, 5, 7, 9, 10, 13, 18 and 21, and then each heavy query twice). Peak resident memory was 397 MB, against a limit of 482 MB. A full join of 20 rows with 15 million on a boolean column stayed under the cap too. The optimizer builds on the
smaller input, so only unit tests reach the case of one key that exceeds memory.

## Unique strings on the build side

A trial workload with UUID keys grouped 244,000 joined rows by a customer's name, which is unique among 20,000 build rows. The build had stopped interning
that column, so the join copied each name and the aggregation hashed it again. A column that fits now becomes a dictionary even so, marked as not distinct,
and the aggregation hashes each name once. The query went from 111 to 11 ms, in single runs on a busy machine on which unrelated queries varied by 1.5 times.

## Parallel copies, and the scan's lock

A shared build now only reserves its range under the lock, and copies the rows afterwards. Together with bulk copies of strings, that took TPC-H query 10 from 509 to 335 ms on 8 cores.
The first version failed on a virtual machine with an index out of bounds: a column's first page grows by replacement, so a deferred copy could target the old one. Only copies to full-size pages are deferred.

`heavy_company_usage` did not gain from it, although [heavy-queries.md](heavy-queries.md) had named that lock as the reason for its poor scaling. The serial part was in the scan, which pinned
the segments of 3,000 tenants under its own lock, for about 250 ms a query. Without that, the four heavy dashboard queries went from 880, 693, 1,209 and 2,115 ms to 462, 381, 692 and 1,249.

Chains of duplicate keys are followed in separate loops, one that loads and one that lists pairs. A self-join of 60 million rows went from 2,080 to 1,750 ms, which is near the noise.
