# Routing by what a worker holds

Continues [disk-fill.md](disk-fill.md). Unless stated otherwise: 40 million dashboard events in 13 sorted files (1.09 GB with the other tables), eight one-thread workers of 220 MB, and 5,000 arriving rows a second.
Workers, coordinator and clients share 4 cores of a virtual machine whose load average was 40 to 130. Every figure is a single run, so only the byte counts are precise.

## Problem

A starting worker took all its units at once, so its second owners carried them until the last was copied. A second owner got the queries of a busy first one before it had copied their rows.
A new placement map waited for whole workers, and a scan of all tenants sent the buckets that exceeded a worker's share to any other.

One missed bucket is expensive. Its dozen tenants lie in a dozen row groups of each sorted file, so decoding a 256th of the data read 750 MB of 1,090.

## Design

A worker reports the units whose hot columns it has stored. The ring prefers such holders, and so do copies, ejections and the activation of a map.

| Question | Chosen | Rejected |
|---|---|---|
| When does a worker stop holding a unit? | When it no longer owns it | Whenever a fill is pending. A new hot column would make all holders equal to an empty worker. |
| Before any column is hot | It reports all its units. Without a disk tier it keeps them | Keeping them with a disk tier too: the second copy follows the first by minutes. |
| What is sent? | All held units in each status, about 40 bytes | Changes, which need a sequence. |
| When does the view change? | At most once a second | At once. Each change sends every worker the list of copy sources. |
| Both owners are absent | A worker that has held the unit before | Rendezvous hashing alone. Not measured: no run completed a resize before removing the workers. |

## What the runs found

| Symptom | Cause | Change, and its own gain |
|---|---|---|
| Filled disks, yet 800 MB of source reads in 50 s, and queries of 8 s | Five sorted files formed one group, in which the largest tenant exceeded a load | Groups end before that. With four workers: 44 MB in 40 s, all of it arrivals or their merges as far as the logs show |
| The same on 200 workers | A worker that did not know its large tenant yet merged those groups again | Merges have the same bound. Not measured again at that size |
| A replaced worker was never ready under arrivals | Readiness waited for idle queues, and each change of owners verified all units again | Ready once all units are held; only new units are filled. Ready after 40 and 42 s |
| 750 MB of source reads after a kill, and 600 MB for the replacement | One arriving file's extract missed its timeout of 1 s, which excluded the only holder for 30 s | Only a lost link excludes a source of background copies: 10 and 98 MB |
| 1 MB more for each worker in every 5 s, for a minute after any suspicion | Every worker then decoded all arriving files itself | That route is deleted. Not measured again |

**Wrong guesses.** I took the 800 MB for queries on workers that lack the unit, and the 750 MB for a map change in progress. Logging each fallback with its group found both causes in one run.

## Changes of workers at 400 queries a second

The closed loop reached about 1,000 once the JVMs were warm, so this is 40% of the peak, not 60%. Added workers shared one of the four cores. No query failed, and 12 sampled answers of each run equal DuckDB's.

| Event | Worst p99 of 5 s, in ms: first run | Second run, beside a full test run on the same cores | Source reads of the second, MB |
|---|---|---|---|
| None, 10 s | 1,002 | 633 | 13 |
| Kill, 15 s | 242 | 217 | 10 |
| Empty disk, 55 s | 350 | 1,091 | 98, beside about 450 moved |
| Old disk, 30 s | 71 | 3,423 | 91 |
| Add four, 110 and 130 s | 499 | 2,215 | 274 |
| Remove them, 20 s | 185 | 203 | 17 |

At 600 queries a second, with the added workers on all four cores and before the last three changes, their compilers overloaded the cores: p99 was 2.8 to 7.9 s for 45 s.

## Missed

- **At most 5% of the moved bytes from the source** is not shown. Arrivals alone read about 0.7 MB a second. Beyond them the replacement read about 13% of what moved. The logs that I read and the rate point to arriving files that every worker decoded.
- The four added workers were not ready after 130 s on their one core, so their removal tested little.
- A hedge still goes to a worker without the unit if no other holder answers, and so does a sudden peak beyond the planned replicas.
- A tenant that exceeds a load within one file is still streamed. Cutting such files into parts of 512,000 rows of a tenant would cure that, but gives a coordinator up to 32 times the parts for workers that never need them.
  Cutting them on the worker needs part ids that deletions can map to their file.

## A hot unit on a new cluster

With ample memory, one worker was saturated for a while after the first loads: a hot key uses a worker that lacks it only once that worker has copied all its own units.
I let any worker that had loaded its first units take a key whose load would fill over half of its holders. **That evened the load and lowered the rate, so it was not kept.**

112 million rows, four workers of 6 GB and two threads on 12 cores, empty disk tiers, 32 clients and reuse off, on a busy machine:

| Seconds after the start | Queries a second, in two runs | With the change, in three |
|---|---|---|
| 60 to 70 | 2,901 and 3,200 | 3,036 to 4,352 |
| 80 to 90 | 8,058 and 9,468 | 4,563 to 5,827 |
| 100 to 110 | 11,858 and 12,384 | 7,121 to 7,711 |

From 80 to 90 s, the compute threads of the least and the most loaded worker took 9 and 19 CPU seconds, and 10 to 13 with the change. Without it, the imbalance ended at about 105 s, when further workers had stored their copies.
With it, every worker's fill stayed at 42 to 50% until the end, and a query took a third more CPU time. Neither was profiled.

In three of seven starts the first map was planned before the fourth worker had joined, and the next moved about 150 of the 256 units. Two of the three runs with the change began so; the third did not, and was no faster.
