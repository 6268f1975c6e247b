# `array_agg` of arrays over a window failed in an unreached subquery

- **Found by.** A model that tested the planner's changes independently, as a lead.
- **Symptom.** A subquery with `array_agg(list) OVER ()` under a `CASE` that no row reaches gave 2202E.
- **Cause.** `PartialCalls` knew that the aggregate can fail, but not the window function.
- **Fix.** The window gets the same guard.
- **Test.** `logic/subquery_guards.test`.
