# An expired list of tables made catalog functions deny existing relations

- **Found by.** A model that tested recent fixes independently.
- **Symptom.** During an outage of `sales`, with `search_path = sales, public`, `to_regclass('events')` and a column's cast to `regclass` were NULL, and `pg_table_is_visible` was false for all of `public`. A view of `sales` that reads only `public` left `information_schema`.
- **Cause.** The [expiry of lists](stale-table-list-falls-through-search-path.md) ends the search for a name at such a schema, and only a constant's cast turned the missing name into an error. A view whose binding gave that error counted as unreadable.
- **Fix.** The lookup of a constant name fails with 72000 if an expired or missing list may have it. `pg_table_is_visible` and the lookup of any other name fail if such a schema precedes another in the search path. The catalogs describe views by the last list, as they do tables.
- **Failed attempt.** A name that is not a constant may have any schema, so its lookup first failed while any list was expired or missing. A model that tested that showed that SQLAlchemy could reflect no table of a healthy schema, and that views with such a lookup left the catalogs. Failing only for a name that is not found needs a function that raises the error, which was not written.
- **Cost and what is open.** Those lookups, `pg_class` and `information_schema` still show the last list without an error, because a failure would stop every client's introspection during one schema's outage.
- **Test.** `regression/wrong_answers/expired_table_list_hides_relations.py`. `other_schema_outage_breaks_reflection.py` and `unlisted_schema_hides_public_view.py` fail with the first attempt. `catalogs_omit_table_of_unlisted_schema.py` is an expected failure.
