# A literal beside `bpchar[]` lost its trailing spaces

- **Found by.** A model that tested the latest fixes independently.
- **Symptom.** `array_append('{a}'::bpchar[], 'c ')` gave `{a,c}`, as did `||`, `coalesce`, `UNION` and others, since [the cast keeps its type](declared-type-is-ignored.md). Already before, `ARRAY['a'::char(3)] || '{c}'` padded the literal, and `array_position` with `text` or `= ANY` with `varchar` compared trailing spaces.
- **Cause.** The literal took the blank-padded type, which stores no trailing spaces. Only scalar branches and comparisons were guarded.
- **Fix.** `PaddedText.checkLiteral` tests each literal that becomes part of a result, and `ArgumentAdapter` guards the searches. That alone still trimmed an untyped placeholder, which is now read and described as text there, and tested at run time. The cost: these statements fail with 0A000, like their scalar forms, where PostgreSQL has an answer.
- **Test.** `regression/wrong_answers/declared_types_match_postgresql.py`.
