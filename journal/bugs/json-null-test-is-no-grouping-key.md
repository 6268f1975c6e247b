# A null test of a JSON column matched no grouping key

- **Found by.** A model that tested the system independently. The finder's script is `json_null_test_is_no_grouping_key.py`.
- **Symptom.** `GROUP BY payload IS NULL` gave 42803. Under `ROLLUP`, a subtotal of present documents was labeled as missing.
- **Cause.** The test read the stored column before grouping, and the converted one after it.
- **Fix.** The binder [no longer sees the stored column](json-ties-follow-stored-text.md).
- **Cost.** None.
- **Test.** `logic/json_columns.test` and `regression/wrong_answers/stored_documents_match_postgresql.py`.
