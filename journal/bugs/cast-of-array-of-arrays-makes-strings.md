# A cast of an array of arrays made strings

- **Found by.** A model that looked for wrong answers independently.
- **Symptom.** `ARRAY[tags, tags]::text[]` had two strings as elements, so `unnest` and `= ANY` were wrong.
- **Cause.** `CastBinder.bindArray` decided from the syntax whether an element is an array.
- **Fix.** The type of the bound element decides.
- **Cost.** None, since [a later fix](standard-call-syntax-fails.md) for an untyped literal before the first array column.
- **Test.** `regression/wrong_answers/cast_of_array_of_arrays_makes_strings.py`.
