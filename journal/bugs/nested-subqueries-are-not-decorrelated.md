# Nested subqueries were not decorrelated

- **Found by.** A model that tested the later SQL fixes independently.
- **Symptom.** A valid statement with nested, correlated `IN` subqueries and several scalar subqueries failed with XX000, "plan is not decorrelated", as in the release.
- **Cause.** A subquery with many subqueries of its own is decorrelated before them. A three-valued `IN` then spooled its first join, which still had them, and nothing decorrelated a spool.
- **Fix.** The source of a spool passes through decorrelation too.
- **Test.** `regression/errors/nested_subqueries_are_not_decorrelated.py`.
