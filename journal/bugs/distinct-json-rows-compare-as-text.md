# `json_agg(DISTINCT t)` compared rows as text

- **Found by.** A model that looked for wrong answers independently.
- **Symptom.** Ids came in the order 10, 20, 5, and rows with 1.0 and 1.00 were both kept. `json_object_agg(DISTINCT id, ...)` also sorted its keys as text.
- **Cause.** A whole row or a key becomes text before the aggregate sees it.
- **Fix.** The row's columns, or the key, become the call's sort keys. `jsonb_agg` compares rows as `jsonb`. Elsewhere, a type whose equal values can have different texts is refused.
- **Cost.** Each collected row also keeps its columns. An `interval` in such a row is 0A000, and outside `jsonb_agg` so is a `jsonb` or a `numeric` without a fixed scale. Rows that differ only in -0 and 0 still both stay there, since refusing all doubles would fail common statements.
- **Test.** `regression/wrong_answers/json_aggregates_and_collations_match_postgresql.py`, with the finder's statements, which fail without the fix.
