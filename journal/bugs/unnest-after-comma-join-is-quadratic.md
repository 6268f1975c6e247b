# `unnest` ran over the cross product of the preceding tables

- **Found by.** A model that tested the system independently.
- **Symptom.** `FROM products p, orders o, unnest(o.product_ids) x WHERE p.id = x` timed out on 100,000 rows.
- **Cause.** A lateral function applies to all preceding items of `FROM`.
- **Fix.** Push-down moves it to the one relation that it reads, if its result then replaces a cross product with a key. A partial function stays above a join condition, which may guard it.
- **Test.** `regression/hangs/correlated_joins_are_not_quadratic.py`.
