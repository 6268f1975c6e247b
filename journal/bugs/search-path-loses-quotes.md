# SET search_path lost the quotes of its items

- **Found by.** A model that tested the SQL layer independently. The finder's script is `search_path_loses_quotes.py`.
- **Symptom.** `SET search_path = "Sales", public` and `'sales, public'` read the tables of `sales`.
- **Cause.** The items were joined without quotes, and then split at each comma and folded.
- **Fix.** Each item is quoted as PostgreSQL does, and the list is split outside quotes.
- **Cost.** `SET search_path = 'sales, public'` no longer names two schemas.
- **Test.** `RelationNameTest`, `names.test`.
