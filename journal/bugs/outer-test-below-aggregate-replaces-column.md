# A test below an aggregate replaced an outer column above it

- **Found by.** A model that tested the SQL layer independently. The finder's script is `outer_test_below_aggregate_replaces_column.py`.
- **Symptom.** A nested subquery compared with `'pro'` instead of each account's plan.
- **Cause.** `Predicates.collectKnownTests` took a filter below an aggregate without keys to hold for its row. That row exists without input, and an enclosing query's column stays visible above it.
- **Fix.** The search ends at such an aggregate.
- **Cost.** None known; not measured.
- **Test.** `subqueries.test`.
