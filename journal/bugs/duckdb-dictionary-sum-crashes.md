# DuckDB crashed the fuzzer's JVM

- **Symptom.** `LargeRandomQueryTest.reachesDenseTablesInSingleInstances` once ended with SIGSEGV in DuckDB 2.0's `ExecuteDictI64HugeintSum`, its grouped sum over dictionary vectors.
- **Fix.** For aggregations over codes, DuckDB reads its own copy of the table instead of the Parquet files. The queries, seeds and comparisons are the same.
- **Evidence.** With a breakpoint on that function, the test's 35 queries reach it from Parquet and never from the copy. The crash itself was not reproduced. The fuzzer's other modes still read Parquet.
