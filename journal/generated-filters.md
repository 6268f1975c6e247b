# Generated filters

**Problem.** PostgreSQL answers lists of 100,000 values, 300 pairwise parenthesized terms, sums of 300 terms and patterns of 2,500 names. Each exceeded a limit.
Raising the constants was not enough: a list cost 768 bytes of the planning budget for each element in the parser alone, and then a parameter in each of up to seven plans.

| Decision | Rejected option |
|---|---|
| The scanner makes a list of literals one token. | A cheaper parse tree: ANTLR has three contexts for each literal. |
| From 10,000 literals on, the list is one array parameter. | All lists: `= ANY` is no scan predicate, so it prunes nothing. |
| The syntax tree flattens `((a OR b) OR c)`, as PostgreSQL does. | Dropping parentheses in the scanner, which cannot tell `BETWEEN`'s `AND` or a subquery from them. |
| Threads have stacks of 16 MB, and expressions 1,000 levels. | Balancing a sum, which changes its overflows and rounding. |
| A pattern may expand by 20,000 nodes beyond twice its length. | A higher constant, which also admits short patterns with nested counts. |

Seconds for planning and running on 1,000 rows, on 2 busy cores, the second of two runs:

| Filter | Size | Seconds |
|---|---|---|
| Integers in a list | 9,000; 100,000; 400,000 | 0.29; 0.21; 0.62 |
| Texts of 32 characters in a list | 9,000; 34,000; 100,000 | 0.46; 0.15; 0.24 |
| Parenthesized `OR` terms | 300; 2,000; 4,900 | 0.15; 0.34; 1.07 |
| Terms of a sum | 300; 990 | 0.10; 0.33 |
| Nested `CASE` | 300; 990 | 0.16; 0.36 (10.5 at first) |
| Alternating `AND` and `OR` | 300; 990 | 0.39; 0.68 (5.3 at first) |
| Names in a pattern | 2,500; 10,000 | 0.09; 0.57 |
| Past a nesting limit | | 0.01 |

**Wrong guess.** ANTLR's lookahead through the parentheses seemed the risk. The cubic cost was elsewhere: `isRowIndependent` collected all columns of a subtree, and both the optimizer and the workers' compiler called it for each node of each subtree. It now stops at the first column.

**Patterns on many rows.** Admitting the pattern was not enough. The automaton's cache held fewer states the larger the pattern was, and each transition visited all alternatives again.
The cache now grows with the pattern up to 32 MB, states are sparse, and the threads that start at a character are computed once. Seconds for 200,000 rows with 30,000 values, single runs:

| Pattern | Before | After |
|---|---|---|
| 1,000 random names, anchored | 1.9 | 0.5 |
| The same without anchors | 66 | 0.5 |
| 2,500 numbered names, anchored | 6.0 | 0.1 |
| 10,000 random names, anchored; without anchors | not measured | 3.1; 89, as the cache overflows |

**Memory.** Reading the code after the limits were raised showed two allocations that no budget covered: the literals of the plan cache's key, and the parse trees of `DECLARE` and `COPY`. Both are now reserved.

**Remaining.** Several passes still visit each node's subtree, so the cost is the size times the depth.  Compiling a pattern of 30,000 names exceeds the step limit of a function.
