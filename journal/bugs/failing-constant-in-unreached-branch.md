# A failing constant raised its error in an unreached branch

**Found by** a model that tested the system independently.

**Symptom.** `CASE WHEN kind = 'date' THEN $1::text::date END` failed with 22007 although no selected row had that kind.

**Cause.** A row-independent call fails for all rows or for none, so it may be evaluated for further rows. A conditional around it inherited that property,
which it lacks.

**Fix.** A conditional with such a call after its first operand is evaluated only for the rows that need it. The cost was not measured.

**Test.** `logic/rewrite_preconditions.test`.
