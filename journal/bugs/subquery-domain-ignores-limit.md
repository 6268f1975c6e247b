# A subquery of 3 outer rows ran for all rows of their table

- **Found by.** A model that tested the system independently.
- **Symptom.** The rank of the top 3 of 200,000 rows, as a correlated count, timed out.
- **Cause.** The [outer values were a superset](subquery-domain-includes-removed-rows.md). A subquery of the select list also ran below its statement's `ORDER BY` and `LIMIT`.
- **Fix.** `SubqueryPostponement` first keeps the rows whose rank is within the limit, if the subquery has a correlated conjunct other than an equality. The limit itself cannot move, because the subquery's result can break ties.
- **Test.** `regression/hangs/subquery_domain_ignores_limit.py`.
