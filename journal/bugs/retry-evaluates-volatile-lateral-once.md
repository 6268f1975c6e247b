# A retry gave all rows of a lateral subquery the same random value

- **Found by.** A model that tested the [retry without subqueries](unneeded-subquery-fails.md) independently. No release had this bug.
- **Symptom.** Beside an unread correlated subquery, `gen_random_uuid()` in a `LATERAL` select list had one value for 12 rows.
- **Cause.** With that subquery skipped and its column pruned, the lateral one had no outer column left, and ran once.
- **Fix.** No correlated subquery is skipped in a statement that has a volatile call.
- **Cost.** Such a statement can still raise the error of an unneeded subquery.
- **Test.** `regression/wrong_answers/retry_evaluates_volatile_lateral_once.py`, which fails without the fix.
