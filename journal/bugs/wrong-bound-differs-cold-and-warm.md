# A wrong bound gave one answer cold and another warm

- **Symptom.** One filter counted 150,000 rows cold, and the correct 200,000 warm. Where the bound excluded the whole file, the coordinator answered 0 even after `max()` had returned the value.
- **Cause.** Cold scans and coordinators prune by footers, and warm scans filter decoded rows. Nothing compared the two. Basic bounds of every unknown writer were used.
- **Invariant.** Every decoded value satisfies the statistics that its table definition uses (`StatisticsValidator`). A load that meets another value fails, so it caches nothing.
- **Fix.** The error XX002 identifies the table and the writer. The coordinator adds the writer to the table's definition as untrusted, and runs the query again on the new snapshot.
  That set is part of every part id, so no segment, disk record, resolved equality delete or reused result from before can serve.
  The worker refuses all later scans whose definition trusts the writer. That informs other coordinators, and covers background loads, without a new message.
  Writers and versions outside the [audit](wrong-footer-statistics.md#audit) get no trust at all.
- **Cost.** A dictionary is checked once, and its rows only if an entry is outside the bounds: Arrow and DuckDB store unused entries. A plain value takes two comparisons.
- **Test.** `FooterParserTest` and `regression/wrong_answers/wrong_bound_differs_cold_and_warm.py`.

| Rejected | Reason |
|---|---|
| Fail the query with XX001 | The rows are readable, and pruned queries would stay wrong. |
| Distrust only the file or the column | The writer's other files have the same bug, and may be pruned without ever being decoded. |
| Distrust the writer in all tables | One damaged file would end pruning and empty the cache for the whole cluster. |
| Workers adopt the set from definitions | Nodes would pass it to each other through every rolling restart, so it could never be cleared. |

## Cost of the check

CPU time to decode the 14 columns of one file of the dashboard's events, alternately with and without statistics, six times each on a busy machine. An integer costs 1 to 2 ns.

| Check of strings | Added time for a row of the page path | For all columns |
|---|---|---|
| Two whole comparisons | 23 ns | 11% |
| First 8 bytes, with branches. Many paths share those with a bound. | 22 ns | 17%, in a noisy run |
| First 14 bytes, without a branch (chosen) | 10 to 11 ns | 6% and 7% |

## Limits and next step

A query that prunes the only contradicting row group decodes nothing, and is wrong until another read finds the value. [That now concerns only the tenant and time columns](unverified-bound-loses-rows.md). A coordinator learns only from a worker that has decoded it.
An unaudited writer's table is read in full for each cold tenant. Measuring the bounds of the tenant and time columns once for each such file would restore that pruning without trust.
