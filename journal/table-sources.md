# Source sets, refresh, S3, Iceberg and the disk tier

The *source sets* of this entry were later replaced by [manifests and file groups](file-groups.md).

These choices were made by reasoning and checked for correctness. Where no figure is given, none was measured.

## Splits describe themselves

A worker could keep its own catalog and receive only an id. Then a query would depend on two nodes listing the same files at the same
time. Instead a source set is a serialized list of files, and its id is the hash of that list, so any worker can serve any snapshot.
Files are identified by size and footer hash. Modification times would reject identical copies on separate machines.

## Stable grouping of files

Filling sets greedily from the first file moves every boundary when retention deletes the oldest file, and rebuilds a 16-million-row
set for each appended file. Boundaries therefore depend on a hash of the file name, and the files after the last boundary are grouped
again at a quarter of the size. `SourceSetPlannerTest` checks both: deleting 137 of 20,000 files changes under an eighth of the sets,
and an append regroups fewer than 30 files on average.

## Half-written or corrupt

A file without a footer must not break queries while it is written, and must never be skipped if it is truncated. The bytes are the
same in both cases, so history decides: the file is left out only if it appeared or changed in the last 60 s and was never readable.

At start-up there is no history, so a file that was being written failed its table until a refresh saw it change. The options:

| Option | Why not, or why |
|---|---|
| Trust a modification time under 60 s old | A file that was truncated just before the start, or copied in truncated form, would be skipped. |
| Look for a process that has the file open | Works only on the writer's machine, and not for S3. |
| Watch the file for up to 3 s before the first snapshot | Chosen. It costs time only if such a file exists, and skips a file only on evidence of a writer. |

A writer that pauses for those 3 s still fails the table until it writes again. An explicit error is the safer mistake.
A file that is left out is logged, but clients get no warning.

## Iceberg deletes are applied below the segment builder

Masks in the scan would keep segments valid across delete commits, but every scan would pay for them. Applying deletes where row
groups are read leaves everything above unchanged. The cost is that a new delete file rebuilds the segments of its source set.

## The disk tier holds segments, not Parquet blocks

A cache of raw blocks is simpler, but does nothing for local files in arrival order, where reloading one tenant decodes the whole set.
Local data is written only once memory has been full. Otherwise every cluster would write a second copy of its data and never read it.

## On real clusters

Five workers and a coordinator, with the default refresh interval of 5 s and no restart. After each change, a count and a sum of the table and of four
tenants were polled until they equaled DuckDB's. No query failed.

| Source | Changes | Right after |
|---|---|---|
| Iceberg table in a directory | Two appends; position and equality deletes; removal of a data file | 3.8 to 5.9 s |
| SeaweedFS behind 30 ms | An object added, replaced, and deleted | 3.9 to 4.7 s |

The disk caches held 175 files for each of the four versions of the S3 table, and 18 s after the last change only those of the current one.
The REST catalog has only its module test.

## Not built

- Listing by change notification, and footers from Iceberg manifests. A coordinator reads every footer once.
