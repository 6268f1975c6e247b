# A spill lost a batch of groups

Found by a model that tested the system independently. Under memory pressure, a grouping by nearly unique keys returned about 2,030 groups too few.

**Cause.** `UniqueKeyBypass` finished the operator of a bypassed batch only if its group count was positive. After a spill that count is 0, so the operator
was never finished, and its spilled groups were discarded.

**Fix.** An operator that takes unique rows into a table ends its own input. The caller no longer infers a phase. It has no cost.

**Test.** `RandomAggregationTest.spillsTheTableOfBypassedRows`.
