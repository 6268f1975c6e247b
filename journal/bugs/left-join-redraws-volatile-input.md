# A left join evaluated its right input again for each left row

- **Found by.** A model that tested the later SQL fixes independently.
- **Symptom.** A random sample of 3 rows gave 20 different ids. With alternatives in its condition, a join of 200,000 rows also became a cross product and timed out. No release had this.
- **Cause.** A subquery in a left join's condition had been given a guard. One that read the left input made the right input lateral.
- **Fix.** That guard is removed again.
- **Cost.** Such a subquery [can raise an error](unneeded-subquery-fails.md) that PostgreSQL avoids, as in the releases.
- **Test.** The last record of `subquery_guards.test`, and `regression/hangs/left_join_alternative_is_quadratic.py`.
