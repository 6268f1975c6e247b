# Arriving rows outside the shared dictionaries

All figures are single runs on a shared machine: 225 million events (6 GB), two workers of 1 GB and their coordinator on 4 cores, 32 light clients, no reuse of partial results.
`bench live` adds a file with rows of all tenants each second. Rates of one build differ by tens of percent, so the counters and the profiles say more. These runs checked no answers.

## Problem

Light queries kept most of their rate beside heavy ones, and collapsed once files arrived too. There were three causes:

| Cause | Evidence |
|---|---|
| Each small segment adopted its values into the tenant's dictionaries, so it restored them, built their hash tables and pinned them. Small segments are evicted last, and second owners have them too. | One worker held 287 MB of dictionaries and 18 MB of segments. |
| A tenant's rows in a remainder have other codes. One such row makes an aggregation give up its dense table. | 3,719 flushes for other keys in 7,106 dense results. |
| A dictionary with more entries than rows in memory got a new generation. With a disk tier that is normal for a large tenant, whose old and new segments then never share codes. | Read in the code; not measured by itself. |

## Roofline

10,000 rows a second at a microsecond each are 1% of a core. By calculation the dictionaries of all tenants are about 800 MB, more than a worker's pool, so no design that touches them for each file can work.
Traffic is as skewed as the data: tenant r has an eighth of 1/r of both. One pass over its session ids at 1 ns an entry, for each of its queries that follows a new file, then sums to about 15 ms a second.
So lookups need no hash table, which takes 5 to 8 bytes an entry.

## Options

| Design | Verdict |
|---|---|
| Adopt on arrival, but only into dictionaries that are in memory | Not built. A query that restores its dictionary would meet other codes. |
| A miss builds a tenant's segment from the arrived rows | Not built. Nearly every query of a small tenant would miss, and those segments pin dictionaries again. |
| Operators accept a second dictionary | Not built. Grouping, distinct sets and joins would each need it. |
| The scan translates | Chosen. |

- A small group of a table that has larger ones is **self-contained**. Neither its load nor its merge into another small group touches a shared dictionary.
- A scan visits a tenant's self-contained runs and remainders first, and defers them until another run has pinned the dictionaries. `RunTranslator` then looks all their values up at once.
  Operators compare dictionaries by identity, so the translated runs are read first, and all ask for the newest version.
- Only the tenant's own rows of a remainder are translated, so no other tenant's value enters its dictionary. All of them are, because a stored state may read beyond the query's time range.
- A `Translation` names its domain by id and pins nothing. A segment of one tenant keeps it for the next query.
- `EntrySearch` passes over the entries once, with a bitmap of the values' fingerprints. A small hash table remembers recent lookups. A complete one is built after 16 searches, if half the pool is free.
  Loads use the search too, unless further loads will follow.

This deleted the rule that gave each tenant with a dictionary a segment for a single row, and the rewrites of small groups after many scans of their remainders.

## Results

| 10,000 rows a second, no heavy clients; counters of 24 s | Before | This change, with a few unrelated commits |
|---|---|---|
| Light queries a second | 874 | 1,005 |
| p99 | 420 ms | 339 ms |
| Flushes of dense tables for each dense result | 0.52 | 0.05 |
| Read from the disk tiers | 14.9 GB | 9.4 GB |
| Translation, share of a worker's CPU time | | 1.8% |

The second run began 35 s after a restart, on the first one's disk tiers.

| With two heavy clients | Queries a second | p99 | Source reads in 24 s |
|---|---|---|---|
| Before | 278, falling to 110 | 1.5 s; 7.8 s in the last 5 s | 0.2 GB |
| This change, on those disk tiers | **64** | 8.5 s | 1.4 GB |
| With the fixes below and new disk tiers, **together with** the parallel collector and faster kernels; 20,000 rows a second, on a busy machine | 850 | 0.40 s; at most 0.49 s in any 5 s | 0.04 GB |

## Source reads despite filled disks

In the second row, one worker loaded old segments again. The code had two races that can cause this. A truncated dictionary lacks the checkpoints of its columns, so all of them are discarded.

- A read failed if compaction had just moved its record to another log file, and the chain then ended there. A whole record is now read again from its new position.
- A restore could overlap another thread's restore, save and eviction. Restores of one dictionary now exclude each other.

The reads did not recur in the next run. No test reproduces either race, and that run had new disk tiers and no restart, so **the cause is not established**.

A restore also reads into pooled arrays now, copies its largest record once, and leaves room for a 64th more entries. Restores went from 11.4% to 7.4% of the allocation, in runs with different loads.

## Not kept

Evicting merged segments from a full cache as soon as they are stored gave 300 queries a second, beside 523 without it. Both runs followed a restart, with a fill of the disk tiers and a test suite running,
so they show neither a gain nor a loss.

## Next

1. A miss still restores a whole dictionary: 115 MB/s in the last run, 16% of the disk reads and 1.4% of the CPU time. `count(DISTINCT)` and merges on codes need no entries.
2. A merge into a stored group restores the dictionaries of every tenant that has 256 rows in it. Merges take 4% of the CPU time, which is about 3 µs for each arriving row.
3. Deleting a dictionary reads the header of every record in the tier, to erase its replaced records: up to 4% of the CPU time. Remainders probably need no shared dictionaries now.
4. A remainder that is read from disk can arrive after the tenant's other rows. If it has new values, the query sees a second version of the dictionary.
5. Entries are not compressed, and the values of deleted rows [stay](bugs/deleted-rows-stay-in-log-files.md).
