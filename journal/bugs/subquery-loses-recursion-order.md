# A subquery lost a recursion's order, or read an endless one

- **Found by.** A model that tested the core independently.
- **Symptom.** A recursive calendar with a scalar count for each day returned the days without events last, so `LIMIT 3` kept other days than PostgreSQL. `UNION ALL` with a table reordered it too. An endless recursion with `NOT EXISTS` or `row_number() OVER ()` under a `LIMIT` never returned.
- **Cause.** The planner never sorted a recursion, on the assumption that its rows stream. But a subquery is a join, which may build its table from the recursion or partition it. A window sorts its input.
- **Fix.** `RecursionStreaming` has the rules.

  | Case | Plan |
  |---|---|
  | Only filters, projections and functions read the recursion | It streams, as before |
  | Under a `LIMIT`, subqueries, `row_number() OVER ()` or `UNION ALL` only add columns or rows | A copy of the limit runs first, and its rows are sorted afterwards |
  | The step keeps every row, so the recursion is endless | It is estimated above every table, and probes each join in one instance |
  | No `LIMIT`, also with `OFFSET` | The result is sorted by iteration |
  | Under a `LIMIT`, a set-returning function reads the recursion | No copy and no sort, because numbering the function's input would read all of it |

- **Failed attempt.** The first version sorted every recursion that was not provably endless. A cyclic one with a subquery in `WHERE` and a `LIMIT`, which had worked, then never returned. The second omitted the sort for such a recursion anywhere below the `LIMIT`, so a sorted subquery that was only filtered by a hierarchy lost its order, as an independent model found. Only a recursion whose rows stream to the consumer counts now. That version also sorted under a `LIMIT` if the step compared a counter with a bound. The same model showed that `n > 0` and `n < 2147483647` then never returned, so that rule was removed. Another independent model then found that `OFFSET` without `LIMIT` and a further `WITH` query had lost their sort, and that a copy of the limit above `unnest` never returned. Copying the limit into a `WITH` query with two references was an internal error, so it enters only one with a single reference.
- **Cost.** A sort. A join with an endless recursion builds its table from the other input, on one worker. Neither was measured.
- **Open.** Under a `LIMIT`, a subquery in `WHERE` can reorder or read all of a recursion that is not provably endless. A subquery in the select list can reorder it above an inner `OFFSET` or a set-returning function, or in a `WITH` query with several references. A sort could hang, and making it the probe input would build tables from the large tables that hierarchies are joined with. A window other than `row_number() OVER ()` reads all of an endless recursion, because the operator sorts.
  A third independent model found that a materialized or volatile `WITH` query is reordered too, that the rows of a limited set-returning function lose their order together with the other branches of a `UNION ALL`, and that the sort under `OFFSET` keeps a cursor from reading an endless recursion. The last worked before this fix.
  That cursor needs a subquery in the select list and a step with a condition, and also hangs without `OFFSET`. A `LIMIT` in its query avoids that. The sort stays: the planner cannot tell `day > -9` from `day < 9`, and without the sort the finite calendar loses its order again, which is a wrong answer instead of a timeout. Omitting it only for a subquery of one row would rest on the join order's estimates.
  A `LIMIT` or `OFFSET` whose count is a subquery reads all of an endless recursion too. It is a filter on `row_number()`, because a limit operator takes its count before it reads any input. No fix was tried.
- **Test.** `logic/recursion.test`. `regression/hangs/limited_recursion_is_read_or_reordered.py`, `regression/hangs/computed_limit_reads_endless_recursion.py` and `regression/wrong_answers/recursion_below_with_query_differs.py` are expected to fail.
