# A guard took a bound out of a range join's index

- **Found by.** A model that tested the system independently.
- **Symptom.** Under `CASE`, a subquery with `e.id BETWEEN s.first_id AND s.last_id::bigint` timed out on 200,000 rows.
- **Cause.** The guard made the bound read a third relation, that of its flag.
- **Fix.** Keys and bounds read a copy of the flag in their own relation. In a correlated subquery, the flag is a conjunct before the comparison.
- **Test.** `regression/hangs/guarded_range_join_is_quadratic.py` and `logic/subquery_guards.test`.
