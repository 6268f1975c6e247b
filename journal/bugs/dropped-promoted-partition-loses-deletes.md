# Deleted rows returned after a promoted partition column was dropped

- **Found by.** A model that looked for wrong answers independently.
- **Symptom.** A partition column was promoted from int to long, rows were deleted, and the column was dropped. Equality deletes and position deletes for a whole partition then had no effect.
- **Cause.** iceberg-core returns the values of a partition field without a source column in the type of each manifest. `PartitionTuple` compared an `Integer` with a `Long`.
- **Fix.** It holds each int as a long and each float as a double. No cached format changes, because a part's version already depends on its delete files.
- **Cost.** One conversion for each partition value, which was not measured.
- **Test.** `regression/wrong_answers/dropped_promoted_partition_loses_deletes.py`.
