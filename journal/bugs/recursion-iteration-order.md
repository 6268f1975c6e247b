# The rows of a recursion's iteration lost their order

- **Found by.** A model that compared row orders with PostgreSQL's.
- **Symptom.** `array_agg` over a recursion from `VALUES (3), (1), (2)` gave `{1,2,3,...}`. Under a `LIMIT`, an anchor's `ORDER BY` was ignored.
- **Cause.** The order of a recursion was only its iteration number, and the planner dropped the anchor's sort.
- **Fix.** Each row also carries a position: that of its parent row, or a rank if the step adds an order of its own. `UNION` keeps the first position of a row. A result or a limit cannot sort a recursion that may be endless, so there the anchor is sorted and the rows stream. If the step joins a table, PostgreSQL's order within an iteration depends on its choice of the join's inputs, and only the order of iterations is defined.
- **Cost.** A sort for each iteration if a collection or window reads a recursion whose step has a set-returning function or `VALUES`. It was not measured.
- **Test.** `logic/recursion.test`.
