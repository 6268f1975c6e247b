# A join key ran before its guard

**Found by** a model that tested the fixes of the planner independently.

**Symptom.** `ON e.region = o.region AND e.payload->>'type' = 'order' AND (e.payload->>'id')::int = o.id` failed with 22P02. The release answered it.

**Cause.** The fix of guarded expressions kept the JSON test in the join, because it can fail itself. The key that it guards was still computed for all rows.

**Fix.** A conjunct that must stay also enters its input as a prefilter, which accepts all rows after its first error. Where the conjunct fails for no row, the
input is therefore filtered as in the release. A key that can fail is also NULL for the rows that an earlier conjunct of its input rejects. The release lacked that for the preserved input of an outer join, and without rewrites.

**Test.** `logic/conjunct_guards.test`.
