# Grouping sets merge a FULL JOIN's column with its explicit coalesce

- **Found by.** A model that tested recent fixes independently.
- **Symptom.** Over `a FULL JOIN b USING (k)`, `ROLLUP (k + 1, coalesce(a.k, b.k) + 1)` has a value where PostgreSQL has NULL. `ROLLUP (k, coalesce(a.k, b.k))` was right, and is 0A000 since [split keys are refused](redundant-cast-splits-grouping-key.md).
- **Cause.** Both spellings bind to one expression, whereas PostgreSQL keeps them apart as keys.
- **Status.** Open; no fix was attempted. The refusal stays, because without it `ROLLUP (d, d::date)` has wrong rows.
- **Test.** `regression/wrong_answers/full_join_coalesce_grouping_key.py`, an expected failure.
