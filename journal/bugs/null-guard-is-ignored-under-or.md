# A NULL placeholder did not guard its conjunction

- **Found by.** A model that tested the SQL layer independently, as a lead.
- **Symptom.** With NULL for `$1`, `WHERE (id > $1 AND 2 / divisor > 0) OR id = 5` gave 22012, and so did a conjunct with a subquery behind `id > $1`. PostgreSQL 18 folds the NULL, and answers.
- **Cause.** An operand of `OR` is computed as a value, for which `AND` continues after NULL. A subquery runs before the filter.
- **Fix.** Under a filter's `OR`, NULL counts as FALSE before a conjunct that can fail. The subquery [is skipped](unneeded-subquery-fails.md).
- **Cost.** One `coalesce` for each such conjunct; not measured. A join's condition is unchanged, because a mark join needs the NULL. `2 / divisor > $1` still evaluates its division, which PostgreSQL folds away: a plan here holds for all values of a placeholder.
- **Test.** `skipped_subqueries.test`.
