# Groups that finish in their partition

## Problem

A tenant is divided by user, and a session has one user. Yet `session_depth` sent 18.25 million partial groups between 32 workers to get 18.24 million. No declaration says that a session lies in one shard, and a few do not.

## Options

| Option | Verdict |
|---|---|
| Record at indexing which values occur in several partitions | No cost in a query, and the outer aggregation could be reused. But every arrival changes that set. Not built. |
| Broadcast a Bloom filter of each shard | Each worker receives bits for all keys of all others. |
| Partition fingerprints, and tell each sender which of its own repeat | The reply is a second exchange between all pairs of workers. |
| Partition fingerprints, gather the repeated ones and broadcast them | Chosen. The few states that follow go to one partition, so only one exchange connects all pairs. |

[Aggregation](../docs/aggregation.md#groups-of-a-divided-tenant) has the rules. The planner only guesses when to try; the result never depends on that guess.

## Results

Six workers of one thread shared four cores of a loaded machine, with reuse off. The query covered 80 days of the largest tenant. Each row is two runs of 9 s, alternated with the plain plan, which already packed its bits. Answers were not checked in them.

| For a query | CPU ms of compute threads | MB | Messages |
|---|---|---|---|
| Plain plan | 173 and 179; later 156 | 10 to 11 | 740 to 810 |
| Fingerprints in a hash set | 237 and 251 | 4.8 to 4.9 | 770 to 800 |
| Fingerprints in 64 logs, a smaller bitmap and larger frames | 129 and 151 | 4.8 to 4.9 | 270 |

Over 45 days, 2,344 of 697,198 states were exchanged. The larger frames would also lower the plain plan's messages.

**The first version lost.** Its hash set took 26% of the profile and its bitmap of 512 KB 9%, more than the plain plan spends on whole states. On 32 machines it took 209 ms of CPU time instead of 166 to 195; the last version has not run there.
The gain is thus mostly bytes, and it costs two more hops. A group still costs a spool, a fingerprint and two passes, which only knowledge from indexing would remove.

**Several instances on a worker defeat it.** They share morsels in no order, so 3.5% of the sessions had a state in two of them, too many to list. The plan is used only with one partition on each worker.
Where keys do span shards, the fingerprints are wasted; that cost is not measured.
