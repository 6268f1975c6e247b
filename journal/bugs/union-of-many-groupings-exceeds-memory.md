# A union of many groupings failed on an idle worker

- **Found by.** A model that tested the system independently, as a lead.
- **Symptom.** A `UNION ALL` of 1,200 groupings of 5,000 strings each failed with 53200 on a worker of 512 MB, in every retry.
- **Cause.** All stages start together, but the union reads one branch at a time. Each waiting branch holds its scan, its partial table and its exchange.
- **Fix.** The last retry for memory runs as one instance, which reads its inputs in turn and has no exchange. That applies to a plan on one worker, and to one on up to 8 with more source stages than workers.
- **Rejected.** Starting a stage at its consumer's first demand would also help larger clusters, but needs a new message and another argument against deadlocks. It was not built.
- **Cost.** One more attempt, on one thread, for such a query that cannot fit. On more than 8 workers the query still fails.
- **Test.** `regression/errors/union_of_many_groupings_exceeds_memory.py`.
