# DISTINCT aggregates returned normalized intervals

**Found by** a model that tested the system independently.

**Symptom.** `max(DISTINCT term)` was '360 days' for '1 year'.

**Cause.** The stage planner replaced the argument of every DISTINCT call with its normalized key, which suits only `count`.

**Fix.** Only `count`, and the floating-point aggregates other than `sum`, read normalized keys. `min`, `max` and `any_value` ignore DISTINCT. For the other functions, over any type whose equal values can differ,
`DistinctRepresentatives` selects one input row for each value with a window. Such a call now sorts its input; the cost was
not measured.

**Test.** `logic/rewrite_preconditions.test`.
