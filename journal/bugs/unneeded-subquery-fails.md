# A subquery that no row needs can fail

**Found by** a model that tested the system independently. The model that [fixed the other guards](guarded-expression-fails.md) listed these cases.

**Symptom.** Nine statements that PostgreSQL 18 answers fail with 22012. In one the outer query has no rows, in one its column is not read, in one a join has removed the row, and in one a lateral subquery's `WHERE` has. In the others a `CASE` excludes the subquery: in the condition of an
outer join, or with the division in a recursive `WITH` query or a nondeterministic one. No value is wrong.

**Cause.** A subquery becomes a join, which reads its build input before it knows that it has no other rows. Conditions of outer joins get no guard.
`SubqueryGuard` skips the join keys of a correlated subquery, recursions, volatile plans, and nondeterministic `WITH` queries, whose references must stay alike.

**Fix.** Every guard that was tried in the first plan made valid statements slow or wrong (see below), so the first plan stays as it is. After an error of class 21 or 22,
and before any row has left, the coordinator plans the statement again. `SubquerySkipping` replaces each subquery that can fail with a call of its outer values, which raises an
error that nothing turns into a value. A plan that completes has never evaluated that call, so its result holds for any value of the subquery. If a row does reach it, `SubqueryRetry` restores
that one subquery and tries again, until the plan would be the first one.

The unread column was a tie-breaker. It is now omitted if it is an uncorrelated subquery, and otherwise NULL where it fails.

**The first version was wrong,** as a model that tested it found. Its call was volatile. That kept a `WITH` query with an unordered `LIMIT` from being shared, so its references had different rows, and it took the key from a
hash join. Nested `WITH` queries were also misnumbered. The call is now what the subquery is to the optimizer, a deterministic function of the outer values, and is not inlined across NULL extension. A correlated volatile subquery is no such
function, and is not skipped. That version also computed the select list of a `LEFT JOIN LATERAL` above the join, which answered a ninth statement. It was removed, because a `WHERE` on that item could no longer become a key.

A build whose first plan skips every subquery then ran the SQL cases. It showed that the pruning of a scan can reach the call on the coordinator, and that a retry could run under the expired time limit of the previous plan. Both
gave the first error instead of the result, and are fixed.

**Cost.** A statement that succeeds runs once. One that fails with a data error runs up to once more for each subquery that can fail, within the 13 attempts of a query.

**Open.** A subquery that some rows need still runs for others in these cases.

| Case | Why it is open |
|---|---|
| A row that a join removes, below a further condition | Exact outer values [made joins quadratic](exact-domain-blocks-join-condition.md). In a retry they would turn a valid error into such a join. |
| The select list of a `LEFT JOIN LATERAL` with a condition | See above. |
| Outer join | A guard [gave wrong answers](left-join-redraws-volatile-input.md) and [cross products](left-join-alternative-is-quadratic.md). |
| A join key that a correlated subquery computes from its own table | A guard would pair that table with all outer values. A key of [only outer values](guards-miss-lengths-and-outer-keys.md) is guarded. |

Guards in the first plan [drew a volatile subquery again for each row](guarded-subquery-is-redrawn.md), and would [store all pairs](compared-select-list-overtakes-filter.md) of a lateral join.

**Test.** `logic/skipped_subqueries.test`. `regression/errors/unneeded_subquery_fails.py` is expected to fail for two of its ten statements. `regression/hangs/retry_turns_hash_join_into_cross_product.py` covers the key.
