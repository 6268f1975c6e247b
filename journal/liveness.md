# Heartbeats that wait for nothing, and snapshots that change incrementally

## Problem

On 200 machines with 4,404 files, 2 workers were active 20 s after the first query. Each worker applied hints on the thread that answers probes, estimated all manifests for each
manifest, and began again with each new session. A status also took the locks of the fill, which threads of low priority hold. Without any fault, 32 workers were suspected 105 times.

## Decisions

| Subject | Chosen | Rejected |
|---|---|---|
| Work of hints and ownership | One maintenance thread; a status reads its latest sample. Queries get no further hand-off. | Only a cheaper estimate: the next loop or lock would do the same. A heartbeat thread of its own: it would call a worker alive whose cancellations and credit are stuck. |
| A stale sample | At most one correction for each probe | A status at each change: any status counts as an answer, so that would hide a cut towards the worker. |
| Budget of a handler | Allocated bytes, with allowances for the message and for loaded classes, and 1 s of CPU time, twice | A few milliseconds of CPU time, which a cold JIT exceeds. 8 MB: a handler that copied 8.9 MB in 1.5 ms failed it. |
| Noise | The median worker's second slowest round trip raises everyone's threshold, up to 1 s | A worker's own history alone. It forgets a pause within seconds, and remembering it longer would excuse a faulty worker. |
| Snapshots | A persistent tree of manifests, whose branches hold bounds and statistics | A log of changes: a reader would need every step, whereas any two trees can be compared. |

In `MembershipTest`, 32 workers that each pause for up to 800 ms about every 15 s caused 694 suspicions in 8 minutes, and now cause none. If only 4 pause, they are suspected 90 times either way.
That is a model; real noisy machines were not measured again.

## What the simulation at full size found

`CustomerScaleTest` has 500,000 files in 181,000 manifests. These are single runs of a deterministic simulation.

| Finding | Before | After |
|---|---|---|
| A lost session shrank the capacity from which all workers' targets follow, and its return sent them again as arrivals | 2.3 MB of hints | 17 kB |
| An empty worker got the ids of all parts | 4 MB from each coordinator | None |
| Each change of the view sent the directory of peers to all workers | 17.8 MB when 50 of 200 resume | 11 MB; at most one directory in 5 ms for each worker |
| With 1,000 workers, a tick searched all of them for each unit's holders | 23 MB allocated on the event loop | Within the budget |

A quarter of 200 or 1,000 workers are active again 0.5 s after a pause of 20 s, and all 200 are 0.5 s after a restart of all coordinators. An arrival allocates 130 kB in the packer, the tree and the inventory.

With 500,000 small local files on three busy cores, a build that visits all files took 2.2 to 5.0 s, the listing 4 to 7 s, and the start 306 s. That run also showed that the path for arrivals was never
taken, because layouts compare by identity; the tests of equal results had passed without it. `ArrivalTest` now checks that it is taken. It has not been timed on those files.

## What still grows with the files

- A removal, a new schema, a table with conflicting types and any Iceberg commit still pass over all files, though the tree changes only where they do.
- After a coordinator's restart, each worker that holds rows gets the ids of all parts. Asking only about the worker's own parts would not erase footers and derived values that have no file group.
- Each new placement map samples all manifests, and a coordinator's start reads each footer twice.
- A query of one hour of the largest tenant sends 3.8 MB to 128 workers that have not seen its manifests.

With 1,000 workers, an idle one is probed every 4 s. A query that is placed on several paused workers in that time can fail with 08006, as one that has frozen them would.
