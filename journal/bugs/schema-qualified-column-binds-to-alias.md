# A name with a schema was bound to an alias

- **Found by.** A model that tested the SQL layer independently.
- **Symptom.** In `EXISTS (SELECT FROM refunds orders WHERE orders.id = sales.orders.id)`, both names read the inner table, so all rows passed.
- **Cause.** The schema was compared only if the nearest table of that name was a stored one.
- **Fix.** If the nearest is an alias or a `WITH` query and a further level has the name too, the reference is error `42P01`, as for two stored tables.
- **Cost.** Such a reference is now an error.
- **Test.** `RelationNameTest`.
