# Suspected storage bugs that did not show

| Suspicion | What was tried |
|---|---|
| The signed minimums of old writers, or a missing count of NULLs, prune valid rows | `LegacyStatisticsTest` has such footers for text, unsigned integers and long decimals. Those bounds are ignored, and a missing count is unknown. |
| Derived columns ignore equality deletes | `IcebergTableTest.appliesEqualityDeletesToDerivedColumns` reads a cached struct member through successive deletes. Deletes mask rows, whatever the column. |
| The error for invalid UTF-8 should name the file | It does not: 22021 arises when a result is formatted, where a value may come from the cache, a join or a function. It quotes the value, by which a query finds the row. Checking all text on load was rejected, because one value would fail the queries of every tenant in its row group. |
| Timestamp partitions merge two spellings of one instant | They do, and should: `01:00:00`, `T01:00:00` and `01:00:00.000` are one value, also in DuckDB. Offsets are applied as in PostgreSQL, where DuckDB drops them. Unlike `1.1` and `1.10`, such a name cannot be an identifier of another kind. |
| After a restart and a schema change, a column from the disk tier uses a dictionary generation that the worker does not know | Commit 4d2faecd had fixed this without a test. `DiskTierTest.keepsLaterDictionaryGenerationThroughRestartAndSchemaChange` covers it. |
