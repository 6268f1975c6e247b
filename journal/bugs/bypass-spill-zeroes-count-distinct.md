# A spill made count(DISTINCT) 0

Found by a model that tested the system independently. Under memory pressure, a grouping by nearly unique keys returned a count of 0 for thousands of groups.

**Cause.** Short lists of bypassed rows were replaced with their counts. A spill writes a DISTINCT call as its pairs of key and value and omits its state,
unless the operator had seen `Batch.hasUniqueKeys`. This path did not record the flag, so the counts were dropped, and they had no pairs.

**Fix.** The table keeps the counts that it has received apart (`CompleteTable.countsWithoutPairs`), and a spill writes them beside the pairs.
No flag takes part, and counts and lists may mix. It costs 8 bytes for each group that arrives as a count.

**Test.** `RandomAggregationTest.keepsCountsOfDistinctValuesInASpill`.
