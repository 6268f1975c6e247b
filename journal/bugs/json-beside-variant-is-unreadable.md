# A column of JSON and VARIANT files was unreadable

- **Found by.** A model that tested the system independently. The finder's script is `json_beside_variant_is_unreadable.py`.
- **Symptom.** Queries failed with 42804, although both types are `jsonb`.
- **Cause.** The two stored types had no common one.
- **Fix.** It is JSON, and a VARIANT is read as its text.
- **Cost.** The VARIANT values of such a column are converted like JSON documents.
- **Test.** `regression/wrong_answers/stored_documents_match_postgresql.py`.
