# A scalar subquery's `power` ran for each outer row

- **Found by.** A model that tested the planner's changes independently.
- **Symptom.** An aggregate over 5 million rows took 9.7 s instead of 0.3. No release had this.
- **Cause.** [a fix](ratio-subquery-fails-without-rows.md) moved any final function of numbers above the join.
- **Fix.** Only the basic operators, casts and `round` move, and those of plain `numeric` only above groups.
- **Test.** `OptimizerRewriteTest.computesCostlyArithmeticOfAScalarSubqueryBelowTheJoin`.
