# A view's json column was listed as jsonb

- **Found by.** A model that tested the system independently.
- **Symptom.** `pg_attribute` had `jsonb` for a struct that a view selects, so a binary `COPY` with the catalog's types failed.
- **Cause.** The rule for a table's stored JSON columns was applied to views.
- **Fix.** A view's columns are listed with the types of its result.
- **Cost.** None.
- **Test.** `regression/wrong_answers/view_json_column_is_listed_as_jsonb.py`.
