# A divided tenant's top-N

## Problem

In the production benchmark, the three divided tenants took 62% of the queries' CPU time, and `top_pages` was the most expensive query, with 15%.
Each shard has a state for nearly all of a tenant's 20,000 pages. Hashing, sending and merging one took about 270 ns, although the result has 20 rows.

Figures are CPU time without the compilers, with 112 million rows, reuse off and 12 clients. Four workers of 1,750 MB shared four cores of an AMD EPYC (Zen 5) with the coordinator and the clients, at a load average of 50 to 85.
Two clusters ran the same statements alternately, and their answers' checksums were equal.

## Roofline

A state must be read, and its key hashed once: about 15 ns for a short string. A group with a Zipf rank above N times the partitions P cannot reach 1/P of the N-th count, so about 80 of 20,000 states need to leave a shard.

## Options

| Option | Verdict |
|---|---|
| Each shard sends its first K groups | Wrong if a group is just below K on every shard. A check and a fallback would need a second execution. |
| Three rounds, in which a coordinator derives a threshold and fetches the missing states | Stages form a tree, on which freedom from deadlock rests, and a reply is a cycle. |
| The final step totals counts by hash, and inserts only promising rows | Needs no protocol, but saves only part of the receiver's half. By the profile, 11% of the query. Not built. |
| Each partition derives a bound from its own states, and broadcasts hash buckets | Chosen. One further exchange, which is exact without a fallback. |

The observation behind it was that a partition's own N-th state already bounds the N-th total, so no partition needs an answer before it lists its candidates.
A spool holds the states meanwhile, which keeps the stages a tree. Spools now keep the codes of a column's first dictionary, so the discarded strings are never copied.

Buckets instead of keys bound each message to 512 words, for keys of any type and length. A collision only adds a candidate: the lower bound counts one state for each bucket, and so never one key twice.

## Results

Medians of five alternating runs, with their range.

| Milliseconds for a query | Before | After |
|---|---|---|
| `top_pages`, all tenants | 1.58 (1.45 to 1.62) | 1.16 (1.10 to 1.21) |
| The same for the largest tenant over 60 to 90 days | 26.5 (25.5 to 28.7) | 18.2 (17.2 to 20.3) |
| `page_search`, whose filter leaves few groups | 1.24 (1.19 to 1.27) | 1.26 (1.11 to 1.39) |

The sink and the final step had 34% of the first profile. The search, the sink and the final step now have 14%, of which hashing the strings is 6%.

**Equal counts pay without a gain.** For the ten longest sessions, nearly all of which have eight events, every bucket is a candidate. The search and the filter then had 7% of the profile, beside the further messages.
That query also showed that a dense table did not test the second sort key, which left 16% of its profile in the sort's comparisons of ties. It does now.

## DISTINCT lists by key

With fewer than 4,096 expected groups, the lists of `count(DISTINCT)` were partitioned by value, which repeats each key in every partition and needs a further step. Its even load gains nothing while each worker has one partition,
so those plans now partition by key from 256 groups. `top_referrers` took 1.41 ms (1.19 to 1.53) instead of 1.53 (1.34 to 1.90) in eleven alternating runs, and 35.0 (34.1 to 43.4) instead of 39.6 (36.8 to 44.6) for the largest tenant.
Five earlier runs, while the workers still compiled, gave 2.18 against 1.94. The largest group, with 45% of the values, is now deduplicated on one worker.

## Not built

| Idea | Estimate |
|---|---|
| Broadcast a Bloom filter of each shard's keys, and finish on their shard the groups that no other has. `session_depth` sends every session at about 130 ns. | 55 ns, or 2% of the production mix. It costs 15% where keys do span shards, and each key sends 4 bytes to every other shard. |
| Candidates for `top_referrers` | A list's length is no lower bound of its distinct values, and the candidates hold 69% of the values. |
| Filter the states of a partial step that has all rows, without a broadcast | 6% of the mix with 64 forced partitions. Default plans of undivided tenants do not send those states. |

## One partition combines the bounds

A partition's own N-th state, divided by P, is P times weaker than it need be: about N times P groups are candidates, which on 128 shards is all of them. And both exchanges had a stream for each pair of workers, whose messages are the cost of a light query on many machines.

Each partition now sends one instance its greatest states and buckets, and a threshold for the rest. That instance broadcasts the candidates, which then go to one partition, and all other streams are omitted without a message.
[Aggregation](../docs/aggregation.md#groups-of-a-divided-tenant) has the rules, and `CandidateSelection` the proof. States carry their keys: a lower bound that adds the states of equal hashes would not be exact.
The same bounds with a maximum instead of a sum rank by `min`, `max` or a key.

| `top_pages` on six shards, with 108,000 states | Before | After |
|---|---|---|
| States exchanged | 1,199 | 175 |
| Messages | 147 and 152 | 60 and 64 |
| Bytes | 80 KB | 30 KB |

Messages now grow with the workers instead of their square, at the price of one more hop. CPU time was equal within the noise of a loaded machine.

## Coverage

`CandidateSearchTest` compares the top groups of the kept states with those of all states: for skewed, equal and zero amounts, NULL keys, empty sums, a negative one, a carry and overflowing buckets, with mixed encodings and spilled spools.
`ShardedQueryTest` compares eleven statements on simulated shards with one node, with one and three partitions on each worker. Both check the counters.
