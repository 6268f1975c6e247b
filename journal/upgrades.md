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

