# A subquery ran for rows that a join or a limit had removed

- **Found by.** A model that tested the system independently.
- **Symptom.** A cast of an outer value failed with 22P02 for a row that is not in the outer query.
- **Cause.** The distinct outer values came from below inner joins and limits.
- **Fix.** They come from above them. Only an outer input that [is below a further condition or has a cross product](exact-domain-blocks-join-condition.md), or is too large to copy and cannot be spooled, still gives a superset. That part is open, and `regression/errors/unneeded_subquery_fails.py` shows it.
- **Cost.** The outer joins run twice, or into a spool, as they already did below a `WHERE`. It was not measured.
- **Test.** `logic/subquery_guards.test`.
