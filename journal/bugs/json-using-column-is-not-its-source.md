# A JSON column of USING did not match its source

- **Found by.** A model that tested the system independently. The finder's script is `json_using_column_is_not_its_source.py`.
- **Symptom.** `JOIN ... USING (options) GROUP BY orders.options` gave 42803, and `DISTINCT` gave 42P10.
- **Cause.** The merged column was a projection of the conversion, and the qualified name was the conversion itself.
- **Fix.** The binder [no longer sees the stored column](json-ties-follow-stored-text.md).
- **Cost.** None.
- **Test.** `logic/json_columns.test` and `regression/wrong_answers/stored_documents_match_postgresql.py`.
