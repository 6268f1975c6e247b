# A wrong bound of an audited writer lost rows until something decoded them

- **Found by.** A model that tested the system independently. It was a known issue.
- **Cause.** Coordinators, workers and equality deletes excluded row groups by footer statistics that no read had checked.
- **Invariant.** A footer's statistic excludes a row only once the node has decoded it, except in the tenant and time columns of a clustered table. Partition values and absent columns are exact, and still exclude files at once.
- **Fix.** `ChunkStatistics.needsVerification` marks such statistics, and coordinators ignore them. A stream decodes only the excluding column of a row group, which [fails on a contradiction](wrong-bound-differs-cold-and-warm.md) and makes the query run again. `VerifiedChunks` remembers the chunks that were decoded in full.
- **Failed attempt.** Treating unverified statistics as absent made streams read all columns of the row group. Queries then failed on unreadable values that their conditions exclude.
- **Same kind.** `TableDefects` tested a condition on a part of a column against the statistics of the whole column, so `IS NULL` could pass over an unreadable file. This was found by reading.
- **Tests.** `FooterParserTest.findsWrongBoundThatExcludesFileFromFirstScan`, `IcebergTableTest.findsWrongBoundThatExcludesKeyOfEqualityDelete`, `VerifiedChunksTest` and `regression/wrong_answers/wrong_bound_differs_cold_and_warm.py`.

## Cost

One worker on four cores of a busy machine, with 40 million rows in 20 local files that are sorted by tenant. Each figure is the median of three new clusters, in milliseconds before and after the fix. "Later" is the median of the 7th to 12th query, without reuse of results.

| Condition | First, 2 GB | Later, 2 GB | First, 192 MB | Later, 192 MB |
|---|---|---|---|---|
| Tenant and time | 578, 620 | 8.0, 9.7 | 678, 701 | 9.2, 9.9 |
| Tenant, and a column that selects one file | 494, 556 | 8.3, 7.0 | 652, 671 | 10.4, 12.8 |
| One value of an ascending id, without a tenant | 4,032, 5,435 | 16.3, 19.2 | 892, 2,012 | 49.7, 33.3 |

The first row's code is unchanged, so it shows the noise. The first such filter reads its column in all admitted files, so its cost grows with the table. A table without a tenant column has no time column either, and pays that for ranges of time. S3 was not measured.

A damaged page without a checksum can decode to other values, which no reader can tell from a wrong bound. The writer is then distrusted, and a filter that formerly skipped the page can fail with XX001. An independent test saw that in 18 of 200 damaged ZSTD files. That was [fixed later](damaged-page-distrusts-writer.md).

## What remains

A wrong bound of the tenant or time column still hid rows that no read decodes. Coordinators [now verify those](tenant-and-time-bounds-are-not-verified.md), and the bounds in Iceberg manifests.
Two files that differ only in a page have the same footer, so no reader can tell them apart without reading that page. In the table above, those two columns are 333 of 530 MB, and the footers are 0.25 MB.
Verifying them first would make each start of a coordinator, and each first query of a tenant, read 63% of the table, where they now read footers and one tenant's row groups. For these columns the [audit](audit-lacks-shapes.md) is the defense.

Two narrower uses remain unverified: the statistics of a chunk that cannot be decoded, and a count of only NULLs in a column whose type conflicts with the table's.
