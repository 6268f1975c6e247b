# A subquery's select list overtook its `WHERE` under `< ANY` and `LEFT JOIN LATERAL`

- **Found by.** A model that tested the planner's changes independently, as a lead.
- **Symptom.** `id < ANY (SELECT value::int FROM attributes a WHERE a.name = m.name)` gave 22P02 for a row of another name. So did such a lateral subquery with an `ON` other than `true`.
- **Cause.** The select list was computed for all rows whenever the join had a condition, because it might be a key. PostgreSQL does that only for a key.
- **Fix.** Without such a key, `ANY` computes the select list in its comparison. A lateral subquery that is correlated by equalities with one table is first joined with that table's values. Any other left join is unchanged, since it would have to store all pairs, or [run a join without its filter](keyed-lateral-builds-unfiltered-domain.md).
- **Cost.** That table is read twice, or the select list is computed for each pair. The final form was not measured.
- **Test.** `logic/subquery_guards.test`.
