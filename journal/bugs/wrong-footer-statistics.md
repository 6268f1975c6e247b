# Wrong footer statistics lost rows, and gave them to another tenant

- **Found by.** Models that tested the core independently. The audit below added Polars 0.19 and 0.20, and DuckDB 0.10.
- **Symptom.** A session of a tenant with 200,000 rows got 400,000 from a file of pyarrow 3 or 10, from its second query on. Filters lost whole row groups of other files.
- **Cause.** Every writer's statistics were used unless they contradicted each other. Equal bounds and a NULL count of 0 also replaced the read of the tenant column.
- **Fix.** The tenant column is always read, so no statistic supplies a value. `StatisticsPolicy` [lists](../../docs/tables.md#statistics) the writers whose NULL counts and less common orders are used. `FooterParser` drops all others, so that no consumer sees them: pruning, placement, schema merging, the scope of unreadable columns, and equality deletes. Where the schema depended on a dropped statistic, the catalog reads the column.
- **Cost.** Not timed. A cold load reads one more chunk of each single-tenant row group. Ignored statistics prune nothing, so a text tenant column from Arrow before 11 is read in every row group. The disk tier has version 9.
- **Rejected.** Ignoring all bounds of unlisted writers would make each cold tenant query read their whole tables, and the audit found no wrong bound of a signed integer or of text outside dictionary types. Byte-array decimals keep their bounds for the listed writers.
- **Test.** `FooterParserTest` and `regression/wrong_answers/polars_statistics_lose_rows.py`.

## Audit

Each writer stored 18 types in five patterns of NULLs, and each footer was compared with the decoded values. On such files, 68 of 4,632 filters gave a wrong count before the fix, and none after it.
parquet-mr and the NULL counts of fastparquet were not audited.

| Writer | Wrong statistics |
|---|---|
| pyarrow 3.0, 4.0 | NULL counts of dictionary arrays and lists are too low. In 3.0, bounds of decimals. |
| pyarrow 6.0, 10.0 | Bounds and NULL counts of a chunked dictionary array omit chunks. |
| pyarrow 11, 13, 25; DuckDB 1.5 | None |
| DuckDB 0.7, 0.9, 0.10 | NULL counts are running totals over the row groups. |
| Polars 0.19 | NULL counts of text are 0. Bounds of unsigned integers and binary. |
| Polars 0.20 | Bounds of unsigned integers |
| Polars 1.44 | In a chunk of several pages: bounds of decimals above 18 digits, and with a dictionary, a NULL count that is a multiple of the true one. |

All three releases of Polars also omit empty lists from their NULL counts.
