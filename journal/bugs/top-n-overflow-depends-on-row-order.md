# The overflow of a group that a top-N drops depends on the order of rows (open)

- **Found by.** A model that tested the system independently, as a lead.
- **Symptom.** With two values of 1e308 in a small group, `SELECT name, count(*), sum(amount) ... ORDER BY 2 DESC LIMIT 1` gives 22003 if that group comes first, and otherwise its row. PostgreSQL computes every group. A returned row is always right.
- **Cause.** Results are computed only for the groups that pass the top-N's current bound.
- **Tried.** A build without `TopGroupFilter` gave both tables the same outcome. It was not kept: that filter took `top_pages` [from 3.99 to 0.81 ms](../state-merging.md), and the bound on a sort key in the scan, and the search for candidates, also drop groups without computing them.
  Never raising the error would need results that carry an error through the sort and the exchange, which was not built.
- **Test.** `regression/errors/top_n_overflow_depends_on_row_order.py` is expected to fail.
