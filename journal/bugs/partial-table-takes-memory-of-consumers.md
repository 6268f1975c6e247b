# A partial table took the memory that its consumers needed

- **Symptom.** On the data of `bench fuzz --large --generate`, a window over `GROUP BY visitor_id` of tenant 1 (99,973 groups, six aggregates) intermittently failed with 53200. One node had `--memory 4GB --threads 3 --max-query-memory 32MB --disk-cache-size 0`, and `sluice.partition_count` was 3.
- **Cause.** Partial tables could grow to three quarters of the limit, and a table is released only after its flush. Dumps of the accounts at each refusal showed a table of 10 to 15 MB with a pending spill request. The exchange, the final tables, their spill buffers and the scan did not fit into the rest.
- **Why 0d8e8795 answers.** Its first attempts fail in the same way, and more often, but its retry with one partition fits. Now the retries can fail too. The commit that changed this was not identified. Refused exchange batches have about 250 instead of 175 kB, and at 24 MB the retries fail in a projection that needs 7 MB beside a table of 15 MB.
- **Wrong guess.** That streams take the spill margin. `StreamGate` still checks it, and the two failed last retries that were inspected at 24 MB had no stream buffers. Streams do hold 3 to 8 MB in failed first attempts.
- **Fix.** Under a query's or tenant's limit, an instance flushes above its share of a quarter of that limit. Without a limit nothing changes.
- **Cost.** Earlier flushes send more states to the final step. Speed was not measured on an idle machine.
- **Test.** `PartialAggregationMemoryTest`.

Correct answers, with `--rows-per-partition 10000` except in the first row:

| Limit | 0d8e8795 | Before the fix | Half of the limit | A quarter |
|---|---|---|---|---|
| 32 MB | 20 of 20 | 19 of 20 | | 20 of 20 |
| 24 MB | 40 of 40 | 4 of 40 | 10 of 10 | 40 of 40 |
| 20 MB | 1 of 10 | 3 of 10 | 7 of 10 | 8 of 10 |

Of 10 first attempts at 24 MB, all failed before the fix, 5 with half of the limit, and 2 with a quarter.

## Open

The share is checked between batches, so it is no strict bound: one table had twice its share. At 20 MB the query still fails intermittently.

Since [the last retry runs as one instance](union-of-many-groupings-exceeds-memory.md), a like query with six aggregates answered 10 of 10 times at 20 MB, and 6 of 10 before. At 12 MB it answered 9 of 10 times, and 10 of 10 before.
The remaining failure was not examined, and has no test.
