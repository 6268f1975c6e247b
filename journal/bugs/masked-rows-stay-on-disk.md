# Rows that Iceberg deletes masked stayed in the workers' caches

- **Found by.** It was a known issue.
- **Symptom.** After a delete of 299,999 of 300,000 rows, the disk tier kept them all until their data file was compacted.
- **Cause.** A delete only added a mask. Erasure started from files that had left the table.
- **Invariant.** A file group has a fixed set of *erased rows*, which is part of its id and which none of its segments has. No view has a group that lacks a row of its manifest.

| Case | Fix |
|---|---|
| A new group | It is formed without the rows that its manifest deletes, so they are never cached. |
| Further deletes | A round merges each affected group into one without them, 15 s after the worker has read them, and without reading Parquet. Derived values and dictionaries follow as for a deleted file. |
| No query or hint makes the worker read the deletes | Coordinators announce the parts whose deletes have changed, and again after an older snapshot has read them. After 30 minutes, a worker deletes those that it has not opened, and their groups that are only on disk. |
| An older snapshot needs erased rows | Its scans stream the files. If that goes on for 15 s, as after a rollback, the group is loaded anew. |

- **Tests.** `IcebergTableTest.erasesMaskedRowsAndStillServesOtherSnapshots`, `erasesAllRowsOfFile`, `deletesMaskedRowsThatAnOlderSnapshotHasLoaded` and `deletesCachedPartWhoseAnnouncedDeletesNoScanReads`, and `regression/lost_changes/masked_rows_stay_on_disk.py`.

The first version failed cold loads with XX000 after a whole tenant was deleted: a batch without remaining rows did not reach the counter of tenants. A model that tested the fix independently found that, and `loadsColdGroupWithoutDeletedTenant` shows it.

## Cost

None of this was measured.

- One deleted row rewrites its whole group, in memory and on disk, and voids the group's partial results. Rounds therefore start at least 30 minutes apart.
- A group with erased rows sends other workers its disk records only if theirs has the same id, and no copies of segments. They take extracts instead.
- A group with deletes that nothing opens for 30 minutes after a worker's restart leaves its disk.
- A hint has 16 bytes for each part whose deletes have changed.

## Rejected

Making the deletes part of a part's id would have reused the erasure of files unchanged. But an equality delete applies to every older file, so each one would reload the table from Parquet.

## Limits

An extract that a decoder keeps has deleted rows too, for up to 10 minutes.
