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

## Open

- A coordinator's restart fails its clients' next statement with a retryable error. PostgreSQL's protocol cannot ask a client to move.
- A worker on one core is ready after about 50 s, not 30. Its rate at that moment was not measured. Shadow attempts compile no exchange.
- `cluster roll` judges health by readiness, not by latency or errors.
- No test upgrades between two different builds. One build rehearses it with `-Dsluice.protocol.version`.
