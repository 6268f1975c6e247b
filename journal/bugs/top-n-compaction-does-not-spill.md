# A large top-N failed instead of spilling

- **Found by.** `bench fuzz --large`, with seed 22162 under `--max-query-memory 96MB`.
- **Symptom.** `ORDER BY ... LIMIT 262144 OFFSET 8192` in one partition failed with 53200.
- **Cause.** At twice its limit, a top-N copies the first half of its rows into a new buffer, and neither buffer could spill meanwhile. A buffer may take three quarters of the query's limit, so both needed up to 112%.
- **Fix.** When the new buffer is refused memory or asked to spill, the rows that are not copied yet become a run on disk.
- **Cost.** None while memory suffices.
- **Test.** `SortOperatorTest.spillsTopRowsWhoseCompactionDoesNotFit`.
