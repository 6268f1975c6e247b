# Three valid statements were refused

- **Found by.** A model that tested the SQL layer independently.
- **Symptom.** `num_nulls(VARIADIC '{}'::int[])` gave `42883`, a list of 100,000 integers with one NULL `54001`, and `FROM w ASOF JOIN` in the step of a recursive query `w` gave `42601`.
- **Cause.** The first became a call without arguments. Only lists without NULL became one array. `asof` counted as ambiguous if any other table of the statement was called `w`.
- **Fix.** The count is 0. The array gets one NULL. Only the tables that the qualifier `w.` can see count.
- **Cost.** Binding only; not measured.
- **Test.** `functions_conditionals.test`, `StatementPlannerTest.bindsLongListWithNullAsOneArray`, `event_analytics.test`.
