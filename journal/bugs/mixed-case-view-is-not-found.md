# A view in mixed case was not found

- **Found by.** A model that tested the SQL layer independently.
- **Symptom.** `SELECT * FROM DailyRevenue` gave `42P01` for `DailyRevenue.sql`.
- **Cause.** Only tables were matched without regard to case. Two such matches counted as none, so the search went on to the next schema, and `regclass` matched only exactly.
- **Fix.** Tables, views and `regclass` use the rule of columns, schema by schema. Several matches are error `42P09`.
- **Test.** `RelationNameTest`.
