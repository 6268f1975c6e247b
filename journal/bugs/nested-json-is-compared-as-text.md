# A JSON value in a struct, map or list was compared as text

- **Found by.** A model that tested the system independently. The finder's script is `nested_json_is_compared_as_text.py`.
- **Symptom.** An equality counted 0 rows instead of 2, and `count(DISTINCT)` was 2 instead of 1.
- **Cause.** Only top-level columns were converted to `jsonb`.
- **Fix.** `NestedType.getSqlType` gives the type of columns, parts and elements alike.
- **Cost.** These values are now `jsonb`, and their lists `jsonb[]`.
- **Test.** `regression/wrong_answers/stored_documents_match_postgresql.py`.
