# Timestamps in structs and maps lacked the form of `to_json`

- **Found by.** A model that reproduced a reported lead.
- **Symptom.** `to_json(item)` had `2024-01-02 03:04:05+00` for PostgreSQL's `2024-01-02T03:04:05+00:00`. So `item @> jsonb_build_object('created', item.created)` was false.
- **Cause.** A struct or map is read as JSON, and the reader wrote the SQL text of each scalar.
- **Fix.** The reader, map subscripts and `to_json` share one conversion.
- **Cost.** The disk cache has a new format version, so it refills once. `item ->> 'created'` has the new form too. No time was measured.
- **Remaining.** Sessions share the cached JSON, so its offset is that of UTC, where PostgreSQL uses the session's zone.
- **Test.** `regression/wrong_answers/nested_timestamp_has_no_json_form.py`.
