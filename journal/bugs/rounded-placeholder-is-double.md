# A rounded placeholder became a double

**Found by** a model that tested the fixes of the planner independently.

**Symptom.** In `round($1, 2)`, `$1` was inferred as `double precision`, so digits beyond the 17th were lost.

**Cause.** Sluice's `round` also accepts a double, and only an untyped literal was kept from that overload.

**Fix.** An untyped placeholder is `numeric` too. It costs nothing.

**Test.** `StatementPlannerTest.infersNumericForAPlaceholderThatIsRoundedToDigits`.
