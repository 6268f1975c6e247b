# A ratio in a subquery failed although its query had no rows

- **Found by.** The model that looked for the ordinary forms of [unneeded subqueries](unneeded-subquery-fails.md).
- **Symptom.** `SELECT city, (SELECT 100 * count(city) / count(*) FROM people WHERE c) FROM people WHERE c` gave 22012 if no row satisfied `c`. PostgreSQL returns no rows.
- **Cause.** The subquery is a join's build input, which runs first.
- **Fix.** Cheap final arithmetic that can fail is computed above the join, that of plain `numeric` only for groups. Below a join or a filter other than `HAVING` it stays, because it may be a key or a bound for a table there.
- **Cost.** That arithmetic runs for each outer row. A first version moved any function, [which was slow](scalar-subquery-arithmetic-runs-per-row.md).
- **Test.** `logic/subquery_guards.test`.
