# Wrong footer statistics lost rows, and gave them to another tenant

- **Found by.** Models that tested the core independently. The audit below added Polars 0.19 and 0.20, and DuckDB 0.10.
- **Symptom.** A session of a tenant with 200,000 rows got 400,000 from a file of pyarrow 3 or 10, from its second query on. Filters lost whole row groups of other files.
- **Cause.** Every writer's statistics were used unless they contradicted each other. Equal bounds and a NULL count of 0 also replaced the read of the tenant column.
- **Fix.** The tenant column is always read, so no statistic supplies a value. `StatisticsPolicy` [lists](../../docs/tables.md#statistics) the writers whose NULL counts and less common orders are used. `FooterParser` drops all others, so that no consumer sees them: pruning, placement, schema merging, the scope of unreadable columns, and equality deletes. Where the schema depended on a dropped statistic, the catalog reads the column.
- **Cost.** Not timed. A cold load reads one more chunk of each single-tenant row group. Ignored statistics prune nothing, so a text tenant column from Arrow before 11 is read in every row group. The disk tier has version 9.
- **Rejected.** Ignoring all bounds of unlisted writers would make each cold tenant query read their whole tables, and the audit found no wrong bound of a signed integer or of text outside dictionary types. Byte-array decimals keep their bounds for the listed writers. [A later fix](wrong-bound-differs-cold-and-warm.md) reversed this decision.
- **Test.** `FooterParserTest` and `regression/wrong_answers/polars_statistics_lose_rows.py`.

## Audit

Each writer stored 18 types in five patterns of NULLs, and each footer was compared with the decoded values. On such files, 68 of 4,632 filters gave a wrong count before the fix, and none after it.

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

### Second audit

This run preceded the [audit in CI](audit-lacks-shapes.md). It wrote 26 kinds of column in five patterns of NULLs and four distributions, 60,000 rows each. A program decoded them with all statistics trusted.
It finds a value outside its bounds, and a wrong NULL count of none or all, which are the errors that lose rows. Lists are not covered, because their statistics exclude nothing.

| Writer | Chunks of a release | Wrong statistics |
|---|---|---|
| DuckDB 1.0.0, 1.1.3, 1.2.0, 1.2.2, 1.4.1, 1.4.4, 1.5.1, 2.0.0 | 1,560 to 3,120 | None. Before 1.5, the parser finds usable bounds in 42% of the chunks, and in 71% from then on. |
| DuckDB 1.3.0, 1.3.2 | 1,560 | A `TIMESTAMP_S` without a dictionary has bounds in microseconds and values in seconds. pyarrow reads the same values. |
| parquet-mr 1.8.3, 1.9.0, 1.10.1, 1.11.2, 1.12.3, 1.13.1, 1.14.4, 1.15.2, 1.16.0, 1.17.0, 1.18.2 | 1,375 to 1,950 | None |
| parquet-rs 51.0, 59.3; DataFusion 44 | 520 to 1,500 | None |
| fastparquet 2023.10, 2025.12 (integers, text, timestamps, booleans) | 1,020 | None. The run of 0.8.3 wrote no file. |
| pyarrow 25 | 1,560 | None |
| Polars 1.44, as a control | 1,560 | The known bounds of long decimals |

A series is trusted from its oldest to its newest audited release. Trino, ClickHouse, Impala, parquet-go and Parquet.Net were not run.
