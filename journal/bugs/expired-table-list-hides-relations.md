# An expired list of tables made catalog functions deny existing relations

- **Found by.** A model that tested recent fixes independently.
- **Symptom.** During an outage of `sales`, with `search_path = sales, public`, `to_regclass('events')` and a column's cast to `regclass` were NULL, and `pg_table_is_visible` was false for all of `public`. A view of `sales` that reads only `public` left `information_schema`.
- **Cause.** The [expiry of lists](stale-table-list-falls-through-search-path.md) ends the search for a name at such a schema, and only a constant's cast turned the missing name into an error. A view whose binding gave that error counted as unreadable.
- **Fix.** Each lookup of a relation's name fails with 72000 if an expired or missing list may have it. `pg_table_is_visible` fails if such a schema precedes another in the search path. The catalogs describe views by the last list, as they do tables.
- **Cost.** A name that is not a constant may have any schema, so its lookup fails while any list is expired or missing, also in the privilege functions. `pg_class` and `information_schema` still show the last list without an error, because a failure would stop every client's introspection during one schema's outage.
- **Test.** `regression/wrong_answers/expired_table_list_hides_relations.py`.
