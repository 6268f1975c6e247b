# Light queries while a worker fails and returns

## Problem

The target is a light p99 under 1 s in every 5 s window while one of eight workers is killed, paused or cut off at half of peak load. The first runs missed it
by seconds. I expected the detection of the failure to be the cause. It is not: a silent worker is suspected after 300 ms, which delays under 1% of a window.
The slow queries come at two other moments:

- **When a worker leaves,** its tenants are cold on their second owners. Loading ahead for second owners had been removed, because it doubled the time to warm up.
- **When it returns,** it gets all its tenants back at once, with an empty cache and uncompiled code. Its queue then grows for seconds.

## Options

| Option | Verdict |
|---|---|
| Second owners load ahead, as eagerly as first owners | Removed earlier ([cold-loads.md](cold-loads.md)). |
| They load after the first-owner loads, an eighth of the time, and into 60% of the pool at most | Chosen. |
| A new worker joins only once its cache is loaded | Not built. Its code would still be cold, and only queries compile it. |
| Its share grows on a fixed schedule | Not built. The right rate depends on the data and the cores. |
| It gets a light query only while it has a free thread, and the second owner takes the rest | Chosen. Its share follows its speed. |
| A light query that takes 250 ms on it is hedged on the warmer owner | Chosen. The limit above bounds these hedges to a few a second for each thread. |
| Any slow query is hedged | Not built. It would add load at overload, and run each query of a large tenant twice. |

A worker counts as new for 3 minutes of its process's uptime, and only beside an owner that has run clearly longer. A cluster that starts as a whole, or a
worker that returns from a pause, is therefore not affected.

## Measurements

`bench faults --rolling --kind KILL,PAUSE,CUT`: 12 faults in 4 minutes, 20 million rows, TLS. Two coordinators, eight one-thread workers and 512 clients share
8 cores. The peak is 11,076 queries a second, and the load 5,500. Single runs of about 1.3 million queries; none failed during the faults.

| Build | Worst p99 of a window | Windows over 1 s, of 48 | Queries over 1 s | Slowest query |
|---|---|---|---|---|
| All three changes | 264 ms; 643 ms (of 50 windows) in a second run | 0 | about 200; 190 | 4.4 s; 2.9 s |
| Without loading on second owners | 1,945 ms | 3 | 1,807 | 4.2 s |
| Without the limit and the hedge | 6,072 ms | 7 | 89,012 | 12.7 s |
| Without the hedge (an earlier build) | 238 ms | 0 | about 500 | 16.1 s |

The target needs both the loading and the limit. The hedge does not improve the p99, but it removes the queries of 5 to 16 s on new workers. The slow queries that remain
come at the moment of a fault; I assume that their second owners had started too recently to have loaded them.

With a machine for each node (two cores each, 4,900 queries a second, 4 faults), the worst window was 470 ms before these changes and 102 ms with the first
two. There a cold worker has a second core for its compiler and takes none from its peers.

## Busy nodes

32 compute threads, 24 heavy and 128 light clients ran on 8 cores for 90 s without a fault. Workers were suspected 49 times, and none was evicted.

## With arriving files, at 70% of peak

The target is not met at this load. Eight workers with 2 cores each, on their own machines, served 200 million rows and 40,000 new ones a second from S3, at 2,314 of at most 3,307 queries/s.
They were restarted one at a time, each after the previous one's `/ready`. In one run, the first restart lowered one 5 s window to 1,900 queries/s. The next three lowered 20 to 45 s each,
to between 40 and 1,750, and the backlog did not clear between them.

| Observation | Next step, not built |
|---|---|
| `/ready` succeeds after at most 90 s of queries, but a worker counts as new for 3 minutes. Two restarted workers were 55% and 71% idle while most others were saturated. | End the limit at `/ready`, or lift it when the other owner has many times the work. |
| Throughput falls far below that of seven workers. In one sample, one worker had 372 queued queries and was half idle: both of its I/O threads waited for extracts of arrived rows that it lacked. | Delay a drain, and `/ready`, until the second owners have stored their rows. |

Loading new standbys without pauses overloaded the remaining workers after a kill. Those loads now take a fifth of a thread while queries take most threads.
