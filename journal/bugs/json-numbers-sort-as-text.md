# JSON numbers sorted as text

**Found by** a model that tested the system independently.

**Symptom.** `ORDER BY props -> 'seats' DESC` returned 9, 2, 100, 10.

**Cause.** `json` was ordered by its bytes.

**Fix.** `JsonOrdering` converts the `json` keys of sorts, windows and aggregates to `jsonb`, and the binder does so for `<` and the like. `greatest`, `least`,
`array_sort` and `width_bucket` of `json`, and `min` and `max` of its arrays, are error 42883, as in PostgreSQL. Refusing the sort would have broken Django.
Each such key is now parsed; the cost was not measured.

**Test.** `logic/nested_types.test`.
