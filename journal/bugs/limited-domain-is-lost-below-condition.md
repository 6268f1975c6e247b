# A subquery in LATERAL or WHERE runs for rows beyond a LIMIT

- **Found by.** A model that tested the planner's changes independently.
- **Symptom.** Over the top three users of a derived table, a subquery with an inequality ran for all 100,000 users. It timed out, or gave 22P02 for a removed row.
- **Cause.** Below a condition, `Decorrelator` takes a superset of the outer values, and it counts a lateral join and the subquery's own `WHERE` as such conditions.
- **Fix.** The search for the outer values stops at a limit, which no condition passes. If the limit is large or has no order, only it is spooled, and not the joins above it. Exact outer values everywhere had [kept join conditions from moving](exact-domain-blocks-join-condition.md).
- **Cost.** The limited query runs twice, or is stored. Three statements with limits of 50 to a million rows all became faster.
- **Test.** `logic/subquery_guards.test` and `regression/hangs/limited_domain_is_lost_below_condition.py`.
