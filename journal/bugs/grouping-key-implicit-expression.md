# A grouping key matched the expansion of CASE

**Found by** a model that tested the system independently.

**Symptom.** With the sets `(status)` and `(status = 1)`, `CASE status WHEN 1` took the wrong branch.

**Cause.** Keys were matched in the bound expression, which has comparisons and casts that the statement does not write.

**Fix.** `GroupingKeyMatcher` records the expressions that are written with the syntax of a key. Any other match is error 0A000 if the value can also be
computed from other keys. The widening of an integer operand is never a match, and keys that differ only in a cast to `numeric` or `varchar` are 0A000; an independent test of the fix showed both. Choosing one reading was rejected: PostgreSQL matches some of its own implicit casts and expansions, and has others than Sluice.

**Test.** `logic/grouping_key_matching.test`.
