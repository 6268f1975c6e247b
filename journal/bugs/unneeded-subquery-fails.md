# A subquery that no row needs can fail

**Found by** a model that tested the system independently. The model that [fixed the other guards](guarded-expression-fails.md) listed these cases.

**Symptom.** Nine statements that PostgreSQL 18 answers fail with 22012. In one the outer query has no rows, in one its column is not read, in one a join has removed the row, and in one a lateral subquery's `WHERE` has. In the others a `CASE` excludes the subquery: in the condition of an
outer join, or with the division in a recursive `WITH` query or a nondeterministic one. No value is wrong.

**Cause.** A subquery becomes a join, which reads its build input before it knows that it has no other rows. Conditions of outer joins get no guard.
`SubqueryGuard` skips the join keys of a correlated subquery, recursions, volatile plans, and nondeterministic `WITH` queries, whose references must stay alike.

**Open.** Guards cover inner joins, `FILTER`, other `WITH` queries, and the keys of an uncorrelated subquery, which read a copy of the flag in their own relation.

| Case | Why it is open |
|---|---|
| Outer join | A guard [gave wrong answers](left-join-redraws-volatile-input.md) and [cross products](left-join-alternative-is-quadratic.md). |
| A row that a join removes, below a further condition | Exact outer values [made joins quadratic](exact-domain-blocks-join-condition.md). |
| The select list of a `LEFT JOIN LATERAL` with a condition, if it is correlated by an inequality or with two tables | The outer values would [store all pairs, or run a join without its filter](compared-select-list-overtakes-filter.md). |
| An unread column under `ORDER BY` and `LIMIT`, also a plain expression | Probably because it breaks ties. No fix was tried. |
| Volatile subquery | A guard [drew it again for each row](guarded-subquery-is-redrawn.md). |
| Outer query without rows | A flag on every subquery with a cast would evaluate every outer query twice. Rejected by reasoning, not built. Only [a final ratio](ratio-subquery-fails-without-rows.md) is fixed. |
| Recursion | A flag makes it correlated, which decorrelation refuses for `UNION` and most steps. Rejected by reasoning, not built. |

**Test.** `regression/errors/unneeded_subquery_fails.py`, which is expected to fail.
