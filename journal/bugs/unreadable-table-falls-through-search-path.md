# An unreadable table gave way to the next schema's

- **Found by.** A model that tested the SQL layer independently.
- **Symptom.** While `sales.orders` had never been read, a tenant-bound user with `search_path = sales, public` got the rows of `public.orders`.
- **Cause.** A table without columns has no tenant column, so it was hidden from that user.
- **Fix.** Such a table ends the search with its SQLSTATE, and a message that names no file.
- **Cost.** A bound user who guesses its name learns that such a table exists, for as long as its columns are unknown.
- **Test.** `regression/wrong_answers/unreadable_table_falls_through_search_path.py`.
