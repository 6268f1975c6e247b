# The query log omitted refused statements

**Found by.** A model that tested the system independently.

**Symptom.** Statements that the rate limit refused, or that failed in Parse, had no line. Syntax errors and bad parameter values were not
in `system.queries` either.

**Cause.** Only started queries were logged, and the protocols' own failures were not recorded.

**Fix.** All of them go through `QueryGateway.recordRefusal`, which feeds the history, the metrics and the log.

**Test.** `QueryLogTest.recordsStatementsThatFailBeforeTheyStart`.
