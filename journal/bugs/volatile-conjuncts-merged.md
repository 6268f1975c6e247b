# Equal volatile conjuncts were evaluated once

**Found by** a model that tested the system independently.

**Symptom.** `random() < 0.5 AND random() < 0.5` kept half of the rows instead of a quarter.

**Cause.** The simplifier, and the push-down at a join, kept conjuncts in sets.

**Fix.** Both remove only repetitions that are not volatile.

**Test.** `logic/rewrite_preconditions.test`.
