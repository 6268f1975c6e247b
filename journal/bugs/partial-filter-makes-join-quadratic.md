# A filter that can fail made a join quadratic

**Found by** a model that tested the fixes of the planner independently.

**Symptom.** `ON a.region = b.region AND (a.payload->>'id')::int = 5` enumerated all pairs of 300,000 rows, and range joins on such values became cross
products.

**Cause.** The fix of guarded expressions kept a single-table conjunct in the join, and postponed a partial conjunct of two tables to the last join.

**Fix.** The prefilter removes the rows in the scan. If it meets an error, the join sees all further rows of that instance; such a statement failed in the
release. A conjunct of two tables stays at their join, as in PostgreSQL, so only conjuncts of those tables guard it.

**Test.** `OptimizerRewriteTest.appliesAGuardedConjunctInTheScanAsAPrefilter` and `plansNoCrossProductForAPartialJoinCondition`.
