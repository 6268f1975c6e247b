# A privilege test hid tables from their list

- **Found by.** A model that tested [the parsing of names](object-names-are-compared-as-text.md) independently. No release had this.
- **Symptom.** `has_table_privilege(tablename, 'select')` over `pg_tables` was NULL for the tables `2024` and `My Table`. PostgreSQL gives true for the first, and fails for the second. Several catalog functions also had a value for a NULL argument.
- **Cause.** Digits were always an OID. In PostgreSQL that holds for the input of `regclass`, but not for its cast from `text`.
- **Fix.** The text of a privilege test is a name, and so are the digits in a column that is cast to `regclass` if a table has that name. A computed text that is a table's stored name, with or without its schema, also passes the test. NULL arguments give NULL, as does an unknown OID in `pg_table_is_visible`.
- **Failed attempt.** The first version took every typed text as a name. The binder had already typed literals and parameters, so psql's `\d` failed, as an independent model found.
- **Cost.** A second lookup for a column. A constant `'2024'::text::regclass` remains an OID.
- **Test.** `regression/wrong_answers/object_names_are_compared_as_text.py`.

The other arguments are still not looked up; [the manual](../../docs/functions.md#differences-from-postgresql) lists that.
