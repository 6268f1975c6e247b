# A cache that new files do not invalidate

## Problem

A segment belonged to a *source set*, a group of files that the coordinator chose, and the set's id was a hash of all of them. One new file
therefore invalidated up to 16 million rows of every tenant, and queries waited for one thread to load them again. With a file arriving each second,
one node on 4 cores fell from 6,600 queries a second to 330, and four workers from 3,500 to 24.

The roofline is far away. Loading costs about 0.6 µs a row, so 10,000 rows a second take 0.15% of four cores.

## What a query names

| Option | Verdict |
|---|---|
| Its files | The start message and the worker's look-up grow with the files: 14,400 after half an hour of the live benchmark. |
| One id for the table's snapshot, which workers follow through deltas | Every worker holds every file of the table, and pruning and dividing a large tenant need a second structure. |
| Manifests: append-only lists of up to 2,048 files, sent as differences | Chosen. The pruning tree and the splits stay as they were, a worker learns only of manifests that it reads, and a new file costs under 200 bytes on the wire. |

A coordinator packs files in the order in which it sees them. Two coordinators that start at different times therefore draw different boundaries. I accepted that,
because the worker does not depend on them: it finds each *part's* group, and masks the group's other parts.

Files below 256,000 rows have an open manifest of their own. Otherwise the first small file would make a manifest of sorted files count as unsorted, and each compaction would
force a rewrite of large groups.

## What a worker caches

| Option | Verdict |
|---|---|
| Each tenant has its own list of segments, each with the files that it covers | A query would have to solve a cover for its tenant, and 3,000 tenants would each keep sets of files. |
| Groups of files for the whole table, with a segment for each tenant | Chosen. One cover is computed for each version of a manifest, and all queries share it. |

The invariant is simple enough to hold under any race: a cover takes each part from exactly one group. A merge or an eviction can only make a cover cold, never wrong.

A segment keeps the source row of each of its rows. That was needed to load columns one at a time, and it gives masks for nothing: a deleted file is a range of source rows, and Iceberg deletes
are a bitmap of them. So groups hold the *stored* rows, and a delete commit changes no segment. A merged segment is ordered by time and then by source row, exactly as one
that is built from the files, so a column that is first queried after a merge fits the rows that are there. NULL times had an unspecified sort key before; they now sort last.

A group may contain a file that no longer exists. A stream therefore opens only the manifest's files, and a load that fails in such a group starts its rewrite and streams.

## Small groups

The starting design put the newest rows into blocks that many tenants share. Operators index arrays by a tenant's dictionary codes, though, and fall back to hashing when the dictionary changes.
Four new rows with another dictionary would cost a query more than all its other rows. So a tenant that has a dictionary gets its own segment in every group, even for one row.

That has a price. A file of 10,000 rows becomes about 1,000 segments of 14 columns, and the work is cache misses on their objects, not rows. With 50 million rows on 4 cores:

| Share of the CPU | One node | Four workers |
|---|---|---|
| Loading arrivals | 1.7% | 5.1 to 5.6% |
| Merges | 1.4% | 3.5 to 4.8% |
| Supplying slices | | 0.5% |

That is 20 to 70 times the roofline. Four workers pay twice for standby copies, and share the cores' caches. Shared blocks whose row ranges each keep their tenant's codes would remove most objects; I did not build them.

## Merge policy

A group is merged with all smaller ones once they have as many rows as it has. With equal arrivals this is a binary counter: on average half of log2(n) groups, and as many rewrites of a row. A larger ratio gives
fewer groups and more rewrites; I did not measure one. Late rows do not matter to it: they are simply rows of a new group, and the large groups stay untouched.

## Dictionaries

Adopting a column used to copy and probe the whole dictionary. Now versions share their arrays, which grow by an eighth, and a hash table of 4-byte slots finds the known values. The table takes 5 to 8 bytes an entry, so it is
kept only while small groups keep arriving.

A growing dictionary would have reset the operators' per-code caches in the middle of a query. I planned to teach them that one dictionary extends another, but their state lasts only for one query. So the query
keeps the first version that it sees, and no operator changed.

## Testing

`ChangingTableTest` interleaves scans of old and new snapshots from two coordinators with arrivals, deletions, merges, evictions, ownership changes and restarts on a disk that wraps. It runs 4 seeds; 80 passed.
It is not the cluster simulator, which cannot run loads that block on slices.
