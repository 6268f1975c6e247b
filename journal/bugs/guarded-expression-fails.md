# An expression failed on rows that the statement excludes

**Found by** a model that tested the system independently.

**Symptom.** A cast, a division or a JSON function failed under `CASE`, `OR` or `FILTER` with a subquery, behind a conjunct with a subquery or a join, and
across `MATERIALIZED`. One tenant's invalid text could fail another's query.

**Cause.** Push-down and decorrelation moved conjuncts past their guards. The guard of a subquery had its own, shorter list of calls that fail, and skipped
table functions, the operand of `IN`, `FILTER`, joins and `WITH` queries.

**Fix.** `PartialCalls` is the one list. Such a conjunct enters an input only behind all earlier conjuncts of its clause, and a correlated one makes the domain
exact. `Predicates.cannotFail` was too strict for this: it would keep every `LIKE` and sum above the joins. Holding it back alone caused [two](partial-guard-is-overtaken.md) [regressions](partial-filter-makes-join-quadratic.md), so a prefilter also applies it early. The rows that pass are tested twice; the cost was not measured. A subquery of a query without rows still runs, and can fail: a join reads
its build input before it knows that it has no other rows.

**Test.** `logic/subquery_guards.test` and `logic/conjunct_guards.test`.
