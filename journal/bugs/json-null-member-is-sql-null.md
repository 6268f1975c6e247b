# JSON's null in a member was NULL

- **Found by.** A model that tested the system independently, while reading the code.
- **Symptom.** `item.payload IS NULL` was true for the document `null`, but false for a top-level column with the same value.
- **Cause.** The JSON of a struct had the same text for both.
- **Fix.** A JSON or VARIANT part that is JSON's null is written with a leading space, by which the selection of a part recognizes it.
- **Cost.** The text of such a struct has that space.
- **Test.** `regression/wrong_answers/stored_documents_match_postgresql.py`.
