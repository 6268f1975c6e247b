# Three small faults of names

- **Found by.** A model that tested the SQL layer independently.
- **Symptom.** `set_config('search_path', '"sales,public', false)` was accepted. The view `sales."Up"` could no longer read `public."Up"` as `up`. A `regclass` in mixed case was printed without quotes.
- **Cause.** The list was not validated, the view matched its own name without regard to case, and names were not quoted.
- **Fix.** An invalid list is error `22023`. A view matches itself only exactly. Names are quoted as by `quote_ident`.
- **Cost.** An invalid list is now an error.
- **Test.** `RelationNameTest`.
