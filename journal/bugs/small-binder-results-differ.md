# Six rare constructs differed from PostgreSQL

- **Found by.** A model that looked for wrong answers independently.
- **Test.** `regression/wrong_answers/small_binder_results_differ.py`, whose original statements fail without the fixes.

| Symptom | Cause | Fix | Cost |
|---|---|---|---|
| `lower(name COLLATE "C")` and `ILIKE` folded non-ASCII letters | The parser drops that collation | 0A000, unless a sort key or a comparison consumes it, or the statement classifies no letters. Giving values a collation would be a new feature | Some statements that were right are refused. A view's column still loses the collation |
| `daterange('-infinity', d, '()')` contained `-infinity` | An exclusive bound became the inclusive next day | Both forms of the bound must hold | One more comparison |
| `json_object_agg` dropped the padding of a `character(n)` key | It cast the key to text | It takes the key's JSON string | A conversion for each row |
| `substring(s FROM '2' FOR '3')` took positions | PostgreSQL prefers its overload with a pattern and an escape, which is not implemented | 0A000 | Two untyped parameters need a cast to `integer`, as in PostgreSQL |
| `character 'abc'` was `a` | Only `char` was unbounded in a literal | Both are | None |
| `E'\v'` was `v` | The escape was missing | Added | None |
