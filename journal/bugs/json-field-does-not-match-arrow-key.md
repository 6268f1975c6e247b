# A field of a document did not match a grouping key with an arrow

- **Found by.** A model that tested the system independently.
- **Symptom.** `SELECT p.c.z ... GROUP BY p->'c'` gave 42803, with or without `ROLLUP`.
- **Cause.** The name of a field is a constant, and the literal `'c'` was a parameter of the plan.
- **Fix.** A literal key of `->` and `->>` is a constant too.
- **Cost.** Each such key has its own cached plan, as the keys of pushed paths already had.
- **Test.** `logic/json_columns.test`.
