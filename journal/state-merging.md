# The cost of merging reused states

## Problem

`rolling-windows` skipped 98% of its rows and gained a factor of 3.9. Its profile at 40 million rows: finalizing groups 26%, mostly averages that a top-20 then dropped;
inserting the groups of states 17%; `LIKE` 9%; joins 9%; the coordinator and the protocol 10%.

## Steps

CPU milliseconds of the server for a query, with one instance, in alternating blocks of 100 queries on a busy machine.

| Change | Query | Before | After |
|---|---|---|---|
| The top-N's bound filters groups before they are finalized | `top_pages` | 3.99 | 0.81 |
| The largest state bypasses the table | `session_depth` | 3.02 | 1.70 |
| | `funnel` | 2.24 | 1.74 |
| | `top_pages` | 0.81 | 0.76 |

**Top-N.** A rewrite of `avg` into a division above the sort would still read all keys and sums. A heap in the aggregation would be wrong below `HAVING` or a join.
So the aggregation only reads the sort's bound, and emits 128 groups first so that there is one.

**Bypass.** Dense states would clear, add to and scan an array of the dictionary's size in each query. The bypass tests one bit for each group, streams the untouched ones in batches, and needs memory only for the window's edges.

**DISTINCT.** The same division by the *value's* code: the state has its counts, and only touched pairs enter the set and are subtracted. At 200 million rows, two alternating runs:

| Query | All pairs merged | Touched pairs only |
|---|---|---|
| `top_referrers`, on sessions | 10.7, 6.2 | 3.1, 2.3 |
| `summary`, on users | 1.5, 0.85 | 0.84, 0.79 |
| `daily_active_users` | 2.4, 2.2 | 3.0, 3.0 |

The cache was still filling, which favors the later runs. The edges have the active users, who are in most pairs, and setting a bit is as cheap as testing one. So all pairs are merged if most batches may be touched.
A state that has a pair twice, as the log of values in several groups can, is never divided.

Not timed alone: one dictionary for the computed string keys of both the groups and the pairs, whose hashing was 24% of `top_referrers`; and the search text tested after the top-N, with spans of the ordinary size
(`page_search` 3.7 ms at 0d8e8795, then 2.3).

`system.partial_results` showed that `company_value` cached states over `users`, with the window in their key, and thereby barred the join table of `users`. A fragment's facts must now have the window if any scan has one.

## Segments in the disk tier

| Option | Outcome |
|---|---|
| The read task skips the spans that have states | It computes none, and has no core across segments. Not built. |
| *Located* runs: one task reads the heads, and the planner treats them like resident runs | Built. Returned rows and range scans become reads. It costs one more hop to an I/O thread. |

An evicted dictionary came back with a new id, which voided every state with its codes. Its successor now takes over the id if its last checkpoint is the same. An id that was only a hash would be wrong after a fork.

**The first version lost.** With 8 clients on the ten largest tenants of 40 million rows and `--memory 192MB`, it had 18 and 4 queries a second against 53 with reuse off. Pins left no segment to evict, so states were evicted,
and their saturated request counts had them computed again at once. Now a computation resets the count, runs that cached states cover are unpinned, and nothing is taken for 5 s after queries have displaced the guaranteed share.

| Queries a second, 2 cores of a saturated machine | Off | On |
|---|---|---|
| 192 MB | 43, 42 | 47, 50; reuse has turned itself off |
| 192 MB, with the guaranteed share never evicted (rejected) | 33, 26 | 24, 25 |
| 288 MB | 94, 95 | 95, 97 |
| 288 MB, admitting dictionaries but no columns of located runs (rejected) | 69, 101 | 68, 109 |

So the whole mix gains nothing there. Its states need over 150 MB and get about 20, and a query read as much from the disk tier with reuse as without. The profile points to dictionaries, which are restored whole, and to columns that are admitted and evicted again.

Five queries with few groups (`hourly_events`, `country_by_device`, `summary`, `cumulative_revenue`, `segment_activity`) do gain, with 160 MB and a filled disk tier:
542, 479 and 430 a second with reuse off, and 1,509, 1,572 and 1,418 with it on. That is not the gain of located runs alone, because some segments were resident.

## Design for stored states

[Stored states](stored-states.md) has what was built of this. Both causes above are removed by making states records of a placement unit.

1. **A record** is the state of one fragment over one span: `(fragment hash, parameters, chunk hashes of its columns, mask hash, rows)`. Chunk hashes include the dictionary checkpoint, so the key is valid on every owner and after a restart.
   The fragment hash is a cryptographic one of the encoded plan and of a version of the functions. The columns use the segment codec, which `CompactVector` already shares.
2. **The unit's writer** stores a state once it has been reused, and lists it in the unit's manifest; other owners copy it like a chunk. It is deleted with its group or mask, which removes deleted rows. States get a fixed share of the disk, by saved time for each byte.
3. **Recurring fragments** travel like hot columns. A load or a merge computes their large spans before it publishes the group, so the first refresh after a compaction hits.
4. **Dictionaries by page.** Merging needs only codes, and a top-20 only 20 entries. Until a query can use a dictionary without restoring it, stored states gain little for large keys.
5. **Covering.** A state with more keys or calls serves a fragment through a projection, as `JoinSplit` does. Look them up by scan and filter. Hourly buckets serve days only in zones with whole-hour offsets.

## Results

40 million rows, 2 cores of a busy machine, `--rows-per-partition=100000000`, three alternating runs. The newer build also has dense tables and bit-packed columns.

| Measurement | Runs | Ratio | Target |
|---|---|---|---|
| `rolling-windows`, 8 clients, queries a second | 0d8e8795: 1,245, 1,386, 1,424. Now: 2,608, 2,587, 2,677 | 1.9 | 5 |
| The dashboard's queries on events with a new literal in each, CPU ms | Off: 0.563, 0.520, 0.539. On: 0.525, 0.550, 0.526 | About 1.0; whichever ran second was 2 to 7% faster | 1.03 |

## Remaining distance

The largest tenant at 200 million rows over 30 days, one run on a busy machine:

| Query | ms | What remains |
|---|---|---|
| `company_value` | 24 | Aggregating orders, which hardly reduce, 7; the join with them 6; the aggregation above 4 |
| `session_depth` | 10 | Streaming 714,000 groups. Untouched batches could have a cached state of the aggregation above. |
| `funnel` | 8 | Gathering three unpacked timestamps for each user |

DISTINCT states of dense codes should be bitmaps. A parallel plan gets no bypass, and with a broadcast join no reuse, so the placer should count the rows that a statement recently scanned.
At 40 million rows the cheapest query costs 0.2 ms and the mix cost 1.3, so fixed costs alone nearly exclude a factor of 5 there.
