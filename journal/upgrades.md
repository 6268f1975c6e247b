# Restarts and upgrades

## Problem

A drain of 25 s ended long queries in each step of a rolling restart, and 200 workers took 200 steps. A new protocol version or certificate stopped the whole cluster.

## Failure domains

Only the choice of second owners knows domains. The map's format is unchanged, and in the planner's test no first owner moves when domains are added.
Two rules had to go with that:

- A query that lost two workers was taken for their cause, and failed. Workers of one domain now count as one.
- Substitutes began to copy an absent owner's units after 30 s. With one of three domains away, that is two thirds of all units, on the workers that have just got half as much load again. Now only a new map, after 5 minutes, moves data.

## Upgrades

| Option | Verdict |
|---|---|
| Each release speaks its predecessor's protocol | Not built. Plans, exchanges and functions would all need two versions, and mixed attempts could give wrong answers. |
| A second cluster that copies the caches | Not built. It needs twice the machines, and a stable transfer protocol. |
| In place, one domain at a time | Cannot work with three domains and two owners. While the second domain restarts, neither version has all units. |
| Always keep two halves in the map | Not built. It would halve the workers that share a failed one's load, all the time. |
| Two halves only during the upgrade | Chosen. Up to half of the second owners first copy their units from peers. |

The halves need nothing in common but the files on their own disks. The price is half of the capacity meanwhile, and that a zone which the halves divide may hold both owners of a unit.

## Certificates

The authority's key is discarded, so a new node certificate needs a new authority, and so three steps in which neighbours trust each other.
A certificate and its key are two files. A node tests a changed pair with a handshake in memory before it uses it.

## Compiling before serving

Method profiles in the AOT cache [gain little](jvm-options.md), so they were not measured again. A restarted worker instead gets [shadow attempts](slow-workers.md) until its compilers are idle.
Two workers with a core each, 1,500 of about 6,000 queries a second, one restarted:

| The cold worker gets | Worst p99 of 5 s | Slowest query | Hedges | Ready after |
|---|---|---|---|---|
| Queries while it has a free thread; two runs | 394 ms, 50 ms | 1.2 s, 0.7 s | 55, 39 | 53 s, 53 s |
| Shadow attempts; one run of a draft without a working backlog rule | 159 ms | 0.5 s | 0 | 48 s |

The latency gain is within the noise at that load. What is certain is that no query ran on cold code. The first draft never ejected the worker: one instant of loading or queueing on the other owner admitted it for good.

## Measurements

All nodes and the load generator shared three cores. Single runs.

| Test | Result |
|---|---|
| A roll of three workers in three domains, with disk tiers of 2.8 times their memory, at 55% of peak | 50 s for each domain. The worst p99 of 5 s was 0.15 s in the first step, and 4.0 and 4.5 s in the others. A query of 19 s took 15 s. |
| Two further restarts at 60% | 1.4 and 1.1 s; no source bytes |
| New certificates, a roll and an upgrade of three workers and two coordinators, with one client | No error apart from those of its stopping coordinator; the upgraded workers read no source bytes |
| `bench faults` with six workers in three domains: six faults of `SLOW`, `KILL_DOMAIN` and `CUT_DOMAIN`, and one `UPGRADE` | No violation. Light queries took up to 12 s. |

The aim of a p99 under 1 s in a roll at 60% is missed. Without one of three domains the others are 90% busy, and here the new process's compilers also took their cores. The backlog then ends the shadow phase early.

## Stopping a coordinator

A draining coordinator refused the next query of every session, and PostgreSQL's protocol cannot ask a client to move.

| Option | Verdict |
|---|---|
| Pass the sockets to the new process | Not built. The JDK cannot export a TLS session's state, and the successor may be on another machine. |
| Close each session after its next result | Not built. HikariCP does not test a connection that it has just used. |
| Refuse logins, and serve open sessions until their pools replace them | Chosen. It ends 2 s after the last has closed, or after 40 s. Ending once all were idle [failed lent connections](bugs/roll-closes-lent-connection.md). |

`maintenance_fails_no_query.py` no longer permits any error, and had none in 3,200 queries through a roll and an upgrade. A client that keeps a busy connection for longer still gets one retryable error.

## The steps of a roll

A step now has at most a quarter of the workers, so that a cluster at 60% of its peak is 80% busy instead of 90%. Three domains therefore take six steps. That gain is computed, not measured.

A roll also waits while `degraded_percent` exceeds twice its initial value plus 2. `/health` needs no password, so it has a share and no counts. The denominator is at least 100, or one slow query on an idle cluster would stop a roll.

## The end of compilation

Fixed intervals of 10 s made a worker ready 8 to 18 s after its compilers became idle. A sliding window of 5 s takes about 4 s. Both figures follow from the rule; the time on one whole core was not measured again.

On a third of a core and with about 15 queries a second, a restarted worker used 17 s for compilation in its first 80 s, and its compilers were still active. After 12 minutes, its predecessor had used 40 s in C2 alone.
The JVM reports the wall-clock time of compilations, so on such busy cores three of four warm-ups reached the timeout of 90 s.

## Fault runs

`bench faults` with six workers in three domains and two coordinators, all on three cores, at 40 light queries a second.

| Kinds | Seed | Commit | Violations |
|---|---|---|---|
| `SLOW`, `DELAY`, `CUT_DOMAIN` | 11 | Before 7b5fdfbe | 0 |
| `UPGRADE` | 12 | Before 7b5fdfbe | 0; the longest light query took 59 s |
| `SLOW`, `DELAY`, `CUT_DOMAIN`, `KILL_DOMAIN` | 13 | 715d1320 | 0 |
| `UPGRADE` | 12 | 715d1320 | **3** |

The three were queries of a table with about four file changes a second. They failed with 58P01 after 35 to 61 s, while the second half's workers were loading on the same cores.
The soak on saturated cores has the same symptom, but no run on enough cores has shown that saturation is the cause here. No answer was wrong.

The logs show another gap: the first half's workers were ready 4 s after their coordinator had started, without a phase of compilation. That coordinator has no hot columns to announce, and no queries to copy.

## From commit 0d8e8795

This build's `cluster upgrade` moved two workers and two coordinators of that release in 87 s. One client had 466 right answers, and two errors 57P03 from an old coordinator's drain. The disk tiers are rebuilt.

## Open

- The aims of a p99 under 1 s in a roll, and of readiness in 30 s on one core, are [not shown](resilience-benchmark.md). Shadow attempts compile no exchange.
- Method profiles were measured only on saturated workers. They might help one with few queries, whose counters rise slowly.
- No upgrade that keeps the disk tiers has run between two different builds. One build rehearses it with `-Dsluice.protocol.version`.

## Serving sessions in a drain is off by default

It was first on, for 40 s. The history check with seed 95 then reported four drains of coordinators that took 28 to over 60 s, where it allows 27 s. Its clients keep their connections, as pools do by default,
so they gained nothing and only delayed the stop. The option helps only together with a short connection lifetime, so the two are now set together.
With it off, the same seed still reported one drain of 30.2 s: a stalled `COPY` held it until its read timeout, which the `--drain-timeout` of 25 s used to cut short.

## Clients that stall in a drain

| Option | Verdict |
|---|---|
| 25 s again for everything | It ends every long query in a roll. |
| Beyond 25 s, wait only while queries use CPU time | Not built. A heavy query that waits for admission, for storage or behind light queries uses none. |
| Beyond 25 s, never wait for a result that has to wait for its client | Not built. Nearly every long export is slower at its client than at the server. |
| Beyond 25 s, exit once everything waits for clients and none has read for 2 s | Chosen |

A client that read a steady 20 kB/s was cut off after 25 s, as in the previous release, and one at 50 kB/s was not. Waiting longer than 2 s would help it, but a client that stalls late in the 25 s would then hold the node for that much longer.
The same rule ends the drain of a worker whose client has stalled after the coordinator's spool became full.
A node cannot both exit within 25 s and finish a longer query, so a query that faults have delayed for that long still prolongs a drain.
On three cores, the history check with seed 95 shows that: its first queries took up to 71 s on cold code, and the drain waited for them. `stalled_client_delays_drain.py` checks the rule itself on real processes.
