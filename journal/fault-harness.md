# Checking the promises under faults

## Problem

A check of the promises needs real processes, real clients and an answer to compare with. The first harness killed, paused and restarted workers of a
local cluster. It found no wrong result in 50 faults, but it had no network or coordinator faults and no TLS. Its limit for a hang was 30 s plus 20 times
the idle duration, which says nothing about progress. Its HTTP client did not check sequence numbers, although a comment said so.

## The promises

This list comes from the engine's requirements and from `docs/`. It and the checker were written independently of the engine's code.

| # | Promise | How a history or a run is held against it |
|---|---|---|
| 1 | An end marker means the complete, correct result | Row count and checksum are recomputed from the rows, and compared with the marker and with a reference that DuckDB confirmed |
| 2 | Batches arrive in sequence, and `ORDER BY` is global | Sequence numbers over HTTP; a digest that depends on row order over both protocols |
| 3 | The result is the same on any set of workers | The same references hold while the set changes |
| 4 | Otherwise the client gets an explicit error | Each error must be retryable and must overlap a fault |
| 5 | Within 30 s of a fault a query has ended or progresses | No 30 s without a row or more CPU time; no attempt on a worker that has been silent for 30 s |
| 6 | Attempts are bounded | At most 13, plus one for each planned restart |
| 7 | An ordered result resumes after rows have left | Clients that read over 8 s; the summary counts resumed results, which must pass 1 and 2 |
| 8 | One failed worker fails no light query; a rolling restart fails none at all | `--reliable` |
| 9 | A node that wakes adds no rows to a newer attempt | Pauses and cuts beyond the eviction, under 1 |
| 10 | Damage never gives a wrong row | Changed packets, cache files and spill files, under 1 |
| 11 | A cancellation works through any coordinator within 2 s | Time from the request to the client's error |
| 12 | Workers free a dead coordinator's queries, and nothing leaks | No query, memory, instance or spill file after the load |
| 13 | Workers return with an empty, stale or damaged disk | All must be active again at the end |
| 14 | A node stays under its cap, and does not crash | Pool peak, resident memory, unexpected exits, errors in logs |
| 15 | Resources stay flat | Medians by third of each process that lives 10 minutes |
| 16 | Busy nodes are not evicted | A run without faults at overload |
| 17 | Other protocol versions are refused; coordinators drain | One-off runs, below |
| 18 | Light queries stay within 3 times their idle latency | Not here: `bench slowdown` ([isolation.md](isolation.md)) |

## Design

Asking DuckDB for each answer under load would take the cores that the cluster needs, so the set of requests is fixed and confirmed beforehand.

| Question | Options | Choice |
|---|---|---|
| Delay and loss | netem; a TCP proxy; a userspace switch for all traffic; a relay for impaired traffic only | This kernel has no netem. A proxy cannot lose a packet or cut one direction. A switch puts the harness's pauses into healthy links. So the kernel routes between namespaces, rules drop packets, and only impaired ones pass a TUN device. The relay can also swap two 16-bit words, which TCP's checksum misses. |
| Namespaces | Named ones; anonymous ones | Anonymous, under a private router namespace. They vanish with the process, and no packet can leave. |
| Progress | A multiple of the idle duration; the coordinator's CPU time | CPU time, sampled every 250 ms, and tied to requests by a comment. Healthy workers' CPU time would hide a wait for a dead one, so a query's status now lists its workers. |
| A three-minute query | A large join that DuckDB also runs; a slow reader; a sized cross join | The cross join, timed under the load. DuckDB gets its result from remainders in under a second. It runs on two workers: on all eight, no attempt would outlast the faults. |
| Leaks | Sample all nodes alike | A restart hides a leak, so one coordinator and one worker never lose their process. |

## Mistakes of the harness

- Addresses with a `peer` got no ARP replies on machines whose `arp_ignore` is 1, which new namespaces inherit. Plain addresses with routes work on both.
- Request ids started at 1 in each run. A second run on the same cluster took the first one's recent queries for its own, and reported 40 hangs of 152 s for
  requests that had taken 4 ms. Ids now start from the clock; no limit changed.
- 512 clients connected at once to two cold one-thread coordinators, and 230 connection attempts passed pgjdbc's 5 s timeout for TLS. Clients now connect in
  turn. A cold coordinator is still that slow under such a burst.
- The checker counts any socket timeout as a hang. In a run of 72 faults on separate machines it reported two: pgjdbc gave up after 5 s, because a coordinator
  lost power in the second in which they connected. That is the documented limit for clients and no hang. The rule is unchanged, and the run was not repeated.
- A 30-minute soak ended with a NumberFormatException for an empty string, and its history was lost. The launcher rewrote a pid file in place, which
  an overlapping fault could read while it was empty. The file is now renamed into place.
- The long query was timed once, cold, and then took a tenth of its target. It is timed twice.

## What the runs found

| Finding | Cause | Fix |
|---|---|---|
| Light queries of up to 16 s after a worker's restart | It got its full share while cold | [failover.md](failover.md) |
| A heavy query used up its 8 attempts while two workers' packets were corrupted | Failed links were forgotten with a worker's session, which one of them lost 4 times in 16 s | They belong to the incarnation. In 30 further such faults, queries failed only when their own coordinator was the faulty node. |
| 5 of 74 heavy queries failed with 53200 under `--max-query-memory`, instead of spilling | Slack in accounts used the part of the limit that is kept for spilling | Slack stays below it |
| A worker lost 92% of its cache whenever it joined again | Source set ids include the modification time, which differed between two coordinators' copies of the files. Each told a new session to delete the other's sets. | The sweep waits for all coordinators, and spares what any of them lists or what is open |
| On separate machines, 403 heavy queries failed after pauses of coordinators, with "it opened a new session" | A worker dials a coordinator's resolved address. After a pause the coordinator dialed first, under its advertised name. The worker did not recognize that session, and joined again every 250 ms. | The opening probe names the address that the worker dialed. The same faults then ended 5 sessions that way, not over a thousand, and failed no query with that message. |
| Two files lay in the spill directory of a worker with a slow disk, after several power losses | A spill file is unlinked right after its creation, and nothing removed one that a crash left in between. I did not inspect the two files, so this cause is inferred. | A worker deletes such files when it starts |

The rejoin loop broke no checked promise, since each error was explicit and faults were always near. I found it by reading the errors' messages. The namespaces
use addresses, not names, and so could not show it.

One frame failed its CRC-32C inside TLS, in a run where corrupted packets broke about 55 connections, with the JDK's TLS provider. It cost a retry.
I found no cause.

## One-off runs

Two coordinators and one worker on loopback.

| Case | Result |
|---|---|
| Cancel through the other coordinator | 57014; the worker was free after 0.24 s |
| Paused coordinator | The worker freed its query after 8.7 s, and the other coordinator answered. After the pause the query ran again. |
| Killed coordinator | The worker was free after 0.13 s |
| SIGTERM to a coordinator | `/ready` gave 503 and a new query 57P03; the running query completed |
| SIGTERM to a worker | The running query completed without a retry |
| A worker of the previous protocol version | Both logs name both versions, and the worker did not join |
| All files replaced under the same names while the worker was down, with 67 MB in its disk cache | 200 answers matched DuckDB on the new files |
