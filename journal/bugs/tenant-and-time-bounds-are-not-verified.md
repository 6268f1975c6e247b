# Wrong bounds of tenants, times and Iceberg manifests lost rows until something decoded them (open for large tables)

- **Found by.** It was a known issue, the rest of [the unverified bounds](unverified-bound-loses-rows.md).
- **Symptom.** A filter on the time column counted 0 of 1 rows for as long as no other query read the file. With wrong bounds in a manifest, an equality or position delete was never applied.
- **Cause.** Coordinators exclude files by these bounds, so no worker ever read the contradicting row.
- **Invariant.** A coordinator compares every bound by which it excludes readable rows with those rows, once.

| Bound | Compared with | When |
|---|---|---|
| A footer's, of the tenant and time columns | The decoded chunks | Before the snapshot, for the first 2,097,152 new rows of a refresh. The others in the background |
| A manifest's, of a data file's equality columns | The footer, if the table has equality deletes when that is read; and the decoded column | Before the snapshot; as above |
| A manifest's, of a delete file's keys or locations | The file's rows | Before the snapshot. Above 1 MB, in the background |

A wrong footer makes the table distrust its writer, as on a worker. A wrong manifest entry loses its bounds, so all deletes of the partition apply.

- **Tests.** `FooterParserTest.verifiesTenantAndTimeBoundsBeforeFirstSnapshot` and `verifiesBoundsOfLargeFileInBackground`, `IcebergTableTest.appliesEqualityDeleteDespiteWrongManifestBounds` and `appliesPositionDeletesDespiteWrongBoundsOfTheirLocations`, and `regression/wrong_answers/wrong_time_bound_loses_rows.py`.

## Cost

A refresh waits up to 250 ms for its new rows, and a start up to 3 s. The background pass takes a sixteenth of one thread's time, and each coordinator repeats it after a restart.

40 million rows in 20 local files of 413 MB, with the wrong bound in the last file. One worker and one coordinator shared three cores of a busy machine. Three runs each, in turn:

| | Before | After |
|---|---|---|
| `cluster start` | 6.3, 5.6 and 7.5 s | 9.7, 6.8 and 7.3 s |
| Until the filter finds its row | Never by itself | 39, 36 and 39 s |
| CPU time of the pass | | 1.4, 1.3 and 1.2 s |

That is about a million rows a second, and 30 million for each second of CPU time. S3 was not measured.

## Rejected

| Option | Reason |
|---|---|
| Publish no file before it is verified | At the measured rate, 3 trillion rows (80 TB) take 28 hours of CPU time at each start of a coordinator. A large arrival would also miss the 2 s in which it must be visible. |
| Verify on workers before the first pruning | Each tenant's first query would read [63% of the table](unverified-bound-loses-rows.md#what-remains). |
| Use a manifest's bound only where a footer confirms it | The first equality delete would read all footers again within one refresh. Each file of an unaudited writer would also take 160 bytes for every delete file of its partition. |

## What remains

Two files that differ only in a page have the same footer, so only a read of that page tells them apart. Until the pass has reached a file, its wrong bound still hides rows, and at 80 TB the pass takes about a month.
`regression/wrong_answers/wrong_bound_of_large_table_loses_rows.py` is the expected failure. Storing the results would spare a restart that pass, but not the first one; it was not built.

Nothing can verify the bounds of a chunk or file that cannot be read. A count of only NULLs in a column whose type conflicts with the table's is not verified either.
