# `jsonb_agg(DISTINCT t)` merged rows with duplicate column names

- **Found by.** A model that tested the [comparison of rows by value](distinct-json-rows-compare-as-text.md) independently. No release had this bug.
- **Symptom.** `SELECT o.id, c.id` gave one element instead of three.
- **Cause.** The row became `jsonb` before DISTINCT, which keeps the last of two equal keys.
- **Fix.** Such a row is not converted, and has the rules of `json_agg`.
- **Cost.** None beyond those rules.
- **Test.** `regression/wrong_answers/jsonb_agg_distinct_merges_unequal_rows.py`, which fails without the fix.
