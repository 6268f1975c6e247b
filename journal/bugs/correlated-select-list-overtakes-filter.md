# A subquery's select list ran before its `WHERE`

- **Found by.** A model that tested the system independently.
- **Symptom.** `x NOT IN (SELECT value::int FROM attributes a WHERE a.name = m.name)` failed with 22P02 for a row that no outer row selects. So did `ALL`, `LEFT JOIN LATERAL` and set-returning functions.
- **Cause.** Decorrelation lifted the correlated conjunct above the projection. Only projections made the domain exact.
- **Fix.** No conjunct is lifted above a partial call, unless that is [a key of the join](cast-in-correlated-select-list-is-quadratic.md), and any node with one makes the domain exact.
- **Cost.** Such a subquery evaluates its outer input twice. It was not measured.
- **Test.** `logic/subquery_guards.test`.
