# The join with each user's latest order was a cross product

- **Found by.** A model that tested the system independently.
- **Symptom.** `users u JOIN orders o ON o.id = (SELECT id FROM orders WHERE user_id = u.id ORDER BY id DESC LIMIT 1)` timed out on 100,000 users.
- **Cause.** The subquery was joined above both tables, although it reads one.
- **Fix.** [the same placement](subquery-in-join-key-is-quadratic.md). It leaves a correlated subquery that makes a partial call or has a correlated inequality, because it would run for the rows that other joins remove.
- **Cost.** A subquery that returns several rows for such a removed row now raises 21000, as it can in PostgreSQL.
- **Test.** `regression/hangs/correlated_joins_are_not_quadratic.py`.
