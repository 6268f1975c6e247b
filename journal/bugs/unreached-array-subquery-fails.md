# `array_agg` in an unreached subquery refused its ragged input

- **Found by.** A model that tested the fixes of the planner independently.
- **Symptom.** `CASE WHEN <equal lengths> THEN (SELECT array_agg(list) ...) END` failed with 2202E although the condition was false. No release had this.
- **Cause.** [the check of dimensions](ragged-array-is-accepted.md) made an aggregate partial, and guards covered only expressions.
- **Fix.** The guard's flag filters the input of such an aggregate.
- **Test.** `logic/subquery_guards.test`.
