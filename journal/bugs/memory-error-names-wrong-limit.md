# 53200 named the node's limit instead of the query's

- **Found by.** A model that audited the system's faults.
- **Symptom.** A query that exceeded `--max-query-memory` sometimes got the message for the node's limit.
- **Cause.** The message inferred the limit from the bytes that were reserved afterwards, by when other operators of the query had spilled.
- **Fix.** The refusal returns the limit that caused it.
- **Test.** `MemoryPoolTest.queryLimitIsNamedAlthoughAnotherAccountSpillsAtOnce`.
