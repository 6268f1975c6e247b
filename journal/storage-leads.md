# Suspected storage bugs that did not show

| Suspicion | What was tried |
|---|---|
| The signed minimums of old writers, or a missing count of NULLs, prune valid rows | `LegacyStatisticsTest` has such footers for text, unsigned integers and long decimals. Those bounds are ignored, and a missing count is unknown. |
| Derived columns ignore equality deletes | `IcebergTableTest.appliesEqualityDeletesToDerivedColumns` reads a cached struct member through successive deletes. Deletes mask rows, whatever the column. |
