# json_to_record kept JSON's null

- **Found by.** A model that tested the core independently.
- **Symptom.** A `json` or `jsonb` column was JSON's null instead of NULL, so `count` and `IS NULL` were wrong. An element that is no object became a row of NULLs, and `varchar(n)` truncated a string.
- **Cause.** Each column was an extraction and a cast.
- **Fix.** A member without text is NULL, and two checks raise 22023 and 22001. They belong to the columns: as a filter they would precede a `WHERE` that tests `jsonb_typeof`.
- **Cost.** A statement that reads no column of the record raises neither error, unlike PostgreSQL.
- **Test.** `rewritten_syntax.test`.
