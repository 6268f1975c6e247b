# A string in a VARIANT member was parsed as JSON

- **Found by.** A model that tested the system independently. The finder's script is `variant_member_string_is_parsed_again.py`.
- **Symptom.** The string `"123"` became the number 123, and `"red"` failed with 22P02.
- **Cause.** `NestedValues.selectPart` used `->>` and cast the unquoted text to `jsonb`.
- **Fix.** `json.stored_document` returns the part unchanged, and so does the selection of a list.
- **Cost.** None.
- **Test.** `regression/wrong_answers/stored_documents_match_postgresql.py`.
