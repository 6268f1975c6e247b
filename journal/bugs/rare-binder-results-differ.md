# Rare keys, subqueries and recursions differed from PostgreSQL

- **Found by.** A model that looked for wrong answers independently.
- **Cost.** Not measured.
- **Test.** `regression/wrong_answers/rare_binder_results_differ.py`.

| Symptom | Cause | Fix |
|---|---|---|
| `DISTINCT ON (ROW())` kept all rows. No release had this | The row became an empty list of keys | 0A000 |
| `coalesce(x, false)` read the `ROLLUP` key `x IS TRUE` | An ordinal key matched any syntax | The syntax of its item decides, so this is 0A000 |
| `id \|\| 'x'` did not read the `ROLLUP` key `id::text` | PostgreSQL inlines the operator, and then finds the cast | 0A000 |
| `ORDER BY id` ignored the item `(SELECT * ...)` | Names came only from the syntax | Such a subquery is bound once more for its name |
| A `regtype` of a recursive query was a number | Its columns had no display form | They take those of the first operand |
| `real IN (1.5, (SELECT 0.1))` compared doubles | Only constants got the common type | Every item that reads no column of its query level gets it |
