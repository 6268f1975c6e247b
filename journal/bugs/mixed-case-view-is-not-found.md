# A view in mixed case was not found

- **Found by.** A model that tested the SQL layer independently. The finder's script is `mixed_case_view_is_not_found.py`.
- **Symptom.** `SELECT * FROM DailyRevenue` gave `42P01` for `DailyRevenue.sql`.
- **Cause.** Only tables were matched without regard to case. Two such matches counted as none, so the search went on to the next schema, and `regclass` matched only exactly.
- **Fix.** Tables, views and `regclass` use the rule of columns, schema by schema. Several matches are error `42P09`.
- **Cost.** A name with several matches is now an error.
- **Test.** `RelationNameTest`.
