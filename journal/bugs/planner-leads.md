# Leads in the planner that were no bugs

**Found by** the models that fixed and tested the planner, as untested cases.

| Lead | What was tried | Result |
|---|---|---|
| A prefilter, which accepts all rows after its first error, could corrupt pruning or cached partial results. | 150 aggregations with a prefilter over sliding windows of 400,000 rows with invalid text; 121 of them reused states. | All equal DuckDB's results. The exact conjunct always follows, and storage does not prune by a prefilter. |
| `JoinKeyAliasing` could mix up two columns. | 120 inner and outer joins with one key under several names, a self-join, NULL keys and a name that is taken. | All equal DuckDB's results. |
| TPC-DS query 90 divides by zero at scale factor 0.05. | Both of its counts, in DuckDB. | Both are 0, because no web page has 5,000 characters. PostgreSQL 18 raises 22012 for that quotient too. |
| A cast in the select list of a derived table fails for a row that a later join removes. | Nothing. | The derived table has that row, so the error is valid, although PostgreSQL may postpone the cast. |
| A volatile lateral aggregate gives 0A000. | Seven forms on PostgreSQL 18 and on Sluice. | Two are refused: within a recursive step, and within a correlated subquery whose condition is in a derived table. Each outer row [needs its own draw](correlated-volatile-aggregate-runs-once.md), and there the outer rows cannot be spooled. The manual lists the form. |
