# JSON aggregates over a window had other keys

- **Found by.** A model that looked for wrong answers independently.
- **Symptom.** `jsonb_object_agg(created, id) OVER ()` had timestamp keys without the `T`, so lookups were NULL. `character(n)` keys lost their padding, and `regtype` values were OIDs.
- **Cause.** Only the binder of grouped calls converted these arguments.
- **Fix.** Both use `JsonAggregates`.
- **Cost.** That of the grouped call's conversion; not measured.
- **Test.** `regression/wrong_answers/json_aggregates_and_collations_match_postgresql.py`, with the finder's statements, which fail without the fix.
