# A subquery that might be a guard ran before a selective join

- **Found by.** A model that tested the fixes of the planner independently.
- **Symptom.** A running average in `WHERE` ran for 200,000 orders instead of one, if the join had a cast. No release had this.
- **Cause.** [the placement of guards](two-table-conjunct-overtakes-guard.md) ignored the cost of a subquery.
- **Fix.** A subquery with a correlated conjunct other than an equality stays above the joins, and so does not guard their keys.
- **Test.** `regression/hangs/placed_guard_runs_subquery_for_all_rows.py`.
