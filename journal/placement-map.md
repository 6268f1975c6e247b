# Balancing bytes and load without agreement

## Problem

Rendezvous hashing gave each of 256 buckets an owner. On 200 workers, 28% owned nothing and some owned five, and the dashboard's largest tenant is 17 times a worker's mean share.
The aim is no worker above 1.3 times the mean, few moves when a worker joins or leaves, and no dependence of answers on coordinators agreeing.

## Options

| Option | Verdict |
|---|---|
| More buckets | Random assignment needs about 100 units for each worker to stay within 1.3, so 20,000 buckets. Each is a split of every wide scan, and a directory and a shared segment of every arriving file. It does nothing for a large tenant. Not built. |
| A pure function of the tenants' sizes and the workers, with bounded loads | It needs no messages. But one size that crosses a threshold moves a chain of units, coordinators cross it at different times, and it cannot use measured load. Not built. |
| A versioned map that one coordinator derives from the previous version | Chosen. |

The map travels with the probes that exist anyway. Every node keeps the highest version and returns it to a coordinator that has a lower one, so coordinators need no messages of their own.
Two that both plan, as in a partition, produce two valid maps. A shard describes its rows completely, so a worker never consults the map to answer a query.

The price of a stateful map is that it depends on history. A cluster that restarts as a whole would plan another one, to which its disk tiers do not fit, so every node also stores it in a file.

Instead of more buckets, a bucket above half a worker's share gives up its largest tenants. That handles 3,000 equal tenants on 200 workers, whose buckets would otherwise be 0.8 shares each.

## Assignment

Units start at their previous owner or their rendezvous hash. The worker furthest from the mean then gives or takes the unit that most reduces the sum of squared bytes and loads.
`MapPlannerTest` has 3,000 tenants and 80 TB, with memory for a third of it:

| Workers | Tenants | Units | Most bytes | Most load | Bytes that a new worker moves | That a lost one moves, besides those to second owners |
|---|---|---|---|---|---|---|
| 4 | Zipf | 265 | 1.03 | 1.04 | | |
| 16 | Zipf | 299 | 1.01 | 1.19 | 1.6 | 0.5 |
| 50 | Zipf | 398 | 1.07 | 1.18 | | |
| 200 | Zipf | 897 | 1.21 | 1.27 | 2.4 | 1.2 |
| 200 | Equal | 1,480 | 1.00 | 1.00 | | |

All are multiples of the mean worker. With at most 64 shards, 200 workers had a load of 1.74: the largest tenant is half of all work, so each of its shards was 1.55 workers' worth.
With bytes and load weighed equally, they had 1.26 times the bytes, and over 1.3 after losing a worker. Bytes now count three times.
At first any worker in excess made the planner balance all of them. A unit that cannot be divided keeps its worker in excess, so on 20 workers with 2 million rows, 36 to 189 of 256 units moved every 30 s.
While the workers stay the same, units now move only from or to those in excess. In the same setup, none moved in the last 90 s of a run.


## Replicas

A hot key used to go to its first owner's successors on the ring, as many as the attempts in flight would fill. That had two faults. When the first owner was lost, the successors changed,
and the new ones were cold. And a cold cluster's backlog looked like load, so all workers decoded the largest tenants at once, which lengthened the backlog.

Replicas now follow the rendezvous rank, their number is in the map, and they load ahead like second owners. The old rule remains only for a key whose load is twice what was planned,
and not on workers that are filling their caches.
