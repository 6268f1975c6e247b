# HTTP parameters were altered

- **Found by.** A model that tested the clients independently.
- **Symptom.** `'a' = ANY($1::text[])` was false for `[["a"], ["b"]]`, and an unpaired surrogate equaled `'?'`.
- **Cause.** `QueryBody` turned an inner array into its JSON text, and Java's conversion to UTF-8 replaces unpaired surrogates.
- **Fix.** An inner array becomes a dimension of the array literal, unless the elements are `json` or `jsonb`. For `text[]` that gives 0A000, as the literal does. An unpaired surrogate anywhere in the body, also in the statement or a setting, gives status 400.
- **Cost.** One more pass over the body's strings, which was not measured.
- **Test.** `regression/wrong_answers/http_parameters_are_altered.py`.
