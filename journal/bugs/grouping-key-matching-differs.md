# Outer columns and USING were matched differently with grouping keys

**Found by** a model that tested the system independently.

**Symptom.** `(o + 1) * 2` of an outer column was NULL under `ROLLUP (o + 1)`, and `coalesce(a.k, b.k)` did not match the merged column `k` of a full join.

**Cause.** Only keys without any column counted as constant, and a merged column was opaque.

**Fix.** A computed key without a column of its own query matches only a whole item. A merged column is expanded for the comparison. A key that is a bare outer
column still matches everywhere, as the standard says; PostgreSQL's answer for it changes with the other keys.

**Test.** `logic/grouping_key_matching.test`.
