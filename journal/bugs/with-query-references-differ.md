# Two references to a WITH query saw different rows

**Found by** a model that tested the system independently.

**Symptom.** A self-join of a WITH query with `unnest` and an unordered `LIMIT` had no rows.

**Cause.** Only the reference whose order was observed got ordinal columns below the limit, so the two limits differed and were not shared.

**Fix.** All references to a nondeterministic WITH query get the same ordinals before any consumer is visited; unused ones are pruned. Spooling the whole WITH
query was rejected, because one scalar subquery with `LIMIT 1` would then keep all filters out of its scans.

**Test.** `logic/rewrite_preconditions.test`.
