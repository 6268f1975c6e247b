# A path through jsonb returned the stored text of a member

- **Found by.** A model that tested the system independently.
- **Symptom.** `reading::jsonb->>'level'` was `1e-07` instead of `0.0000001`, for a member whose types conflict between files.
- **Cause.** `PathPushdown` read a typed derived column, which skips the cast.
- **Fix.** A path through `jsonb` never reads a typed column.
- **Cost.** It reads the JSON text at the path, without the statistics of the leaf. `reading.level` is unchanged.
- **Test.** `regression/wrong_answers/jsonb_path_of_text_member_is_not_canonical.py`.
