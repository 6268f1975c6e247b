# JSON_OBJECT of a jsonb value was json

- **Found by.** A model that tested the system independently. The finder's script is `json_object_of_jsonb_is_json.py`.
- **Symptom.** An equality found 0 rows instead of 2, and `||` concatenated two texts.
- **Cause.** The parser chose the result type before the types of the arguments were known.
- **Fix.** Without `RETURNING`, the binder chooses `jsonb` if an argument has that type.
- **Cost.** Such a column is now named `json_object` or `json_array`, as in PostgreSQL.
- **Test.** `logic/json_columns.test`.
