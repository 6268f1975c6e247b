# A volatile operand of a cast was evaluated twice

**Found by** a model that tested the system independently.

**Symptom.** An equality on a random timestamp, cast to `date`, returned rows that could not satisfy it.

**Cause.** `CastUnwrapper` copied the operand into both bounds of a range.

**Fix.** A volatile operand keeps its cast. Storage could not prune with it anyway.

**Test.** `logic/rewrite_preconditions.test`.
