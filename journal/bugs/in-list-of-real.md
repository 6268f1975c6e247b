# IN rounded its operand to real

**Found by** a model that tested the system independently.

**Symptom.** `id IN (3::real, 16777216::real)` matched 16777217.

**Cause.** The operand was converted to the list's common type.

**Fix.** Only the constants are. A number of another type is then compared with each as `double precision`, without a hash set; the cost was not measured.

**Test.** `logic/rewrite_preconditions.test`.
