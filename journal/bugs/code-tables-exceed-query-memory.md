# Optional tables of codes failed a query

- **Found by.** A model that tested the system independently, as a lead.
- **Symptom.** 30 expressions over a column of 200,000 strings failed with 53200 on an idle worker with `--max-query-memory 48MB`.
- **Cause.** Each kept 1.8 MB of results for the dictionary's codes on each thread, as memory that the query requires, although it can evaluate rows instead.
- **Fix.** All four kinds of such cache draw on a `CodeCacheQuota`, an eighth of the query's limit on a worker. An evaluator that is refused evaluates rows.
- **Cost.** Queries beyond that share are slower; that was not measured. The quota returns only when the attempt ends. Within it, a pool that other queries have filled can still refuse a cache, and the attempt is retried.
- **Test.** `regression/errors/code_tables_exceed_query_memory.py`.
