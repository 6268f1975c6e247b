# A conjunct of two tables ran before its guard

- **Found by.** A model that tested the later SQL fixes independently.
- **Symptom.** `WHERE e.tenant_id = (SELECT ...) AND e.amount::bigint > l.minimum` failed with 22P02 for the text of a rejected row, also as a join key and across `MATERIALIZED`. PostgreSQL 18 answers it.
- **Cause.** A conjunct of two tables runs at their join, and a subquery was joined after all tables. Postponing the conjunct instead had [made joins quadratic](partial-filter-makes-join-quadratic.md).
- **Fix.** `SubqueryPlacement` moves a guard with a subquery to the one table that it tests, if a join condition can fail on that table's columns. An outer join's uncorrelated subquery goes to the side that it is compared with. A prefilter that has passed `MATERIALIZED` stays a prefilter. A guard that needs a third table has no defined order, as in PostgreSQL.
- **Cost.** Such a guard runs before more selective joins. A partial condition outside a `MATERIALIZED` query is no key of the joins inside it, as in PostgreSQL. Neither was measured.
- **Test.** `regression/errors/two_table_conjunct_overtakes_guard.py`.
