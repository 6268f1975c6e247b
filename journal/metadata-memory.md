# The memory of footers, schemas and projections

## Problem

Metadata ended nodes several times, and each fix added a constant for the shape that had been tried. Weights counted top-level columns or leaves, but
not names, nesting, bounds or row groups. Projections grew with the product of files and table members. And if a worker had no room to retain a group's open files,
each stream opened its own: one worker held 14 copies.

## Design

- **One weight.** `ParquetField` and `RowGroup` weigh themselves. The footer cache, the catalog, the size of manifests and open files all use these weights.
- **Reserved before it is read.** A part's descriptor carries the weight of its schema and row groups, so both roles wait for the memory, or fail with 53200, before they parse.
  Distinct columns beyond a few schemas are reserved as they appear (`SchemaReservation`). The weights are in a part's id, so changing them invalidates caches.
- **Sparse projections.** A struct's projection has only the members that the file stores, and refers to the table's names.
- **Shared by column.** Among files that are opened together, equal columns have one projection (`SharedBindings`), unless it depends on a read of values.
- **One copy in use.** Weak maps give all streams the open files that any of them holds, and all shards their row groups. The key is a hash of the encoded columns,
  because `NestedType.equals` ignores the order of members, on which the bytes of a struct depend. Only `FileGroup` and `FooterCache` retain footers; both reserve them and can be evicted.
- **Streams lease the footers.** A group gave up its reservation after 15 s, also while a stream still held the footers. The reservation now ends with its last user, and a stream of a group that has none
  reserves them itself. Always reserving them in the stream would have been simpler, but counts one shared copy once for each query.

## Results

`regression/crashes/large_metadata_exhausts_heap.py`, a coordinator and a worker of 128 MB. One run each, all shapes at once on ten cores of a busy machine. Times include the cluster's start.

| Shape | 0d8e8795 | Now |
|---|---|---|
| 20,000 files with 1 of 1,000 members | Coordinator ends | Answer, 30 s |
| 1,000 files with 1,000 members | Answer, 42 s | Answer, 41 s |
| 400 schemas of 40 members, 60 deep | Coordinator ends | 53200, 7 s |
| 4,000 schemas | Coordinator ends | Answer, 23 s |
| 400 names of 200 kB | Coordinator ends | 53200, 11 s |
| 320,000 chunks with bounds of 120 bytes | Worker ends | Answer, 23 s |
| 2 million row groups | Worker ends | 53200, 19 s |

The changes were not measured separately.

## What failed

Reserving the schema of every file in advance refused 60 files that share one wide struct in a pool of 8 MB, which had worked. Sharing projections by whole schemas would not have helped those either:
each file had one column of its own.

## Open

- `NestedTypeMerger.mergeStructs` copies the merged struct for each distinct schema, which takes quadratic time.
- Reading all 1,000 members of a struct at once fails with 53200 on a node of 128 MB.
