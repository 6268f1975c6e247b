# A grouping key did not match an equal literal

**Found by** a model that tested the system independently.

**Symptom.** `level > 2` was not NULL in the subtotals of `ROLLUP (level > '2'), level`.

**Cause.** Literals with different texts are different parameters.

**Fix.** With several grouping sets, expressions that differ only in literals are compared by those values. The plan then depends on these literals, so it is
cached for each of their values.

**Test.** `logic/grouping_key_matching.test`.
