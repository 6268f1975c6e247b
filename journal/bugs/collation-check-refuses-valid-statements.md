# The check of `COLLATE "C"` failed valid statements

- **Found by.** A model that tested [that check](small-binder-results-differ.md) independently. No release had this bug.
- **Symptom.** XX000 beside `left()` or `right()`, and 0A000 in parentheses, `BETWEEN`, `IN` and `DISTINCT ON`. The result of `mode()` escaped the check.
- **Cause.** It assumed that each call has a name, and looked only at the direct parent.
- **Fix.** It skips parentheses, knows those consumers, and does not take `WITHIN GROUP` for a sort key.
- **Cost.** None.
- **Test.** `regression/wrong_answers/json_aggregates_and_collations_match_postgresql.py`, with the finder's statements, which fail without the fix.
