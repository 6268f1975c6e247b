# A guarded IS NOT DISTINCT FROM key made a join quadratic

**Found by** a model that tested the later SQL fixes independently.

**Symptom.** `LEFT JOIN orders o ON e.kind = 'order' AND e.reference::bigint IS NOT DISTINCT FROM o.id` exceeded a timeout of 10 s for 200,000 rows. The release answered it.

**Cause.** A [guarded key](partial-guard-is-overtaken.md) is NULL for a rejected row, which was then tested with every NULL key of the other input.

**Fix.** Such a join gets a second, strict key, `IS NOT NULL` of the first, which is NULL for a rejected row. The key expression is written twice in the plan; the cost was not measured.

**Test.** `OptimizerRewriteTest.addsAStrictKeyForAGuardedNullSafeKey` and `logic/conjunct_guards.test`.
