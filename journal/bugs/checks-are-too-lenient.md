# The project's own checks accepted too much

- **Found by.** A model that audited the tests.
- **Symptom.** The random-query check skipped PostgreSQL once DuckDB agreed, accepted any error for any other, and stopped at the first plan that failed. It had no recursion, structs, maps, inexact operands or failing expressions. The fault harness took any growth of CPU time for progress, and printed 20 violations. The simulator accepted 53200 from every query beside a wide one. Three tests had been weakened, and CI passed skipped tests.
- **Fix.** PostgreSQL decides values and SQLSTATEs, all plans must fail alike, and a second set of statements covers those features by their text. CPU time counts as progress only within a budget, and a second fault run leaves the files unchanged, so that faults reach heavy queries. Only the wide query itself may get 53200. The scan tests evict through a query's reservation again, an unordered result is resumed again, and `ChangingTableTest` runs 12 seeds instead of 4. CI fails on any skip, and on an expected failure that cannot run.
- **Remaining.** Queries whose rows depend on ties are still compared only across plans. The simulator runs on one thread, and so sees no data race; `HeapAccountingTest` and the scripts in `regression/crashes` measure the heap.
- **Test.** `RandomQueryTest`, `HistoryCheckerTest.catchesARequestThatUsesFarMoreCpuTimeThanOthers`, `AdmissionTest.resumesAnUnorderedResultExactlyOrRefusesTo` and `regression/hangs/faults_reach_heavy_queries.py`.
