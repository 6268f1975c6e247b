# A JSON path read a document that an outer join had removed

- **Found by.** A model that tested the system independently. The finder's script is `json_path_ignores_left_lateral_nulls.py`.
- **Symptom.** After `LEFT JOIN LATERAL (SELECT e.payload WHERE ...)`, a sum of `document->>'amount'` was 1,110 instead of 110. Scalar subqueries, `VALUES` and `text::jsonb` showed the same.
- **Cause.** `PathPushdown` read the path from the origin of a cast. If the origin is an outer reference, an outer join replaces only the cast with NULL.
- **Fix.** The origin must be a column of the input of the projection that casts it.
- **Cost.** Such paths are evaluated on the whole document.
- **Test.** `regression/wrong_answers/stored_documents_match_postgresql.py`.
