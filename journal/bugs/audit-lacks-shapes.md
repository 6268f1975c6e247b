# Filters lost rows of audited writers, in shapes that the audit lacked

- **Found by.** A model that tested the system independently (the first two rows, with `dictionary_member_null_count_loses_rows.py` and `appended_categorical_bounds_lose_rows.py`), and the extended audit.
- **Cause.** The audit had almost only flat columns of one writer for each file, ran once, and gave trust to all columns of a writer.

| Writer | Wrong statistic | Now ignored |
|---|---|---|
| pyarrow 25 | The NULL count of a dictionary member omits NULL structs: `device.browser IS NULL` counted 0 of 250 rows. | Arrow's NULL counts below the top level |
| fastparquet, appending to a file of pyarrow | It keeps `created_by`, and its bounds of a categorical column follow the order of the categories: 0 of 100 rows. | All statistics of such a file. Its chunks have a list of metadata, which no other audited writer sets. |
| Polars 0.20.31 and 1.17.1 | In a chunk of several pages, a text bound can be a prefix of the true one: the maximum was `😀99` beside the value `😀999`. | Text bounds of every Polars release, because its footer has no version |
| DuckDB 1.5.1 | A NULL struct in a list counts twice, so a half-filled chunk claims to have only NULLs. | DuckDB's NULL counts in lists and maps |

- **Fix.** `StatisticsPolicy` lists types and nestings for each writer. `StatisticsAuditTest` runs in CI on files of 28 releases, with 24 types, up to 11 shapes, four distributions and five patterns of NULLs.
  It requires right statistics, and a file for each accepted shape and each end of a range of releases. Bounds that no audited writer produces, such as those of JSON, are dropped. So are the statistics of parquet-mr's rewriter, which copies other writers' chunks.
  Workers now also check the statistics of list elements, from which the table's types are inferred.
- **Cost.** A text tenant column of Polars no longer excludes row groups, so a cold tenant reads all of its files. Not timed. `IS NULL` on a member of Arrow's files now reads it, and so fails on a value that the table's type cannot hold. Writing the audit's files took 2.5 minutes on four cores, with the tools' installation.
- **Limit.** Releases between two audited ones are trusted without a run. Polars 0.19.19 is not in the audit: with pages of 1 kB, it grew to 38 GB without finishing.
- **Tests.** `StatisticsAuditTest`, which also shows that it finds these four faults, and `FooterParserTest`.
