# A split aggregate overflowed although its result fit

**Found by** a model that tested the system independently. `avg` of large `numeric(38,18)` values failed with `22003` over `ROLLUP` or a join, but not with the optimizer's rewrites off.

**Cause.** The lower of the two aggregates converted its exact sum to 38 digits.

**Fix.** The sum of a decimal of more than 24 digits is [plain `numeric`](quotient-loses-cents.md). A narrower one would need 10^14 rows to exceed 38 digits.
Rows are still added as integers; only each group's result is converted.

**Test.** The `ROLLUP` in `numeric_values.test`.
