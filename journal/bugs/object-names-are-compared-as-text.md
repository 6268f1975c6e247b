# Names of tables and types were compared as text

- **Found by.** A model that looked for wrong answers independently.
- **Symptom.** `to_regclass('SAMPLES')` was NULL, and `atttypid::regtype IN ('int8', 'bool')` matched nothing. `format_type` dropped modifiers, and `has_table_privilege` of an unknown table was true.
- **Cause.** A lookup only removed quotes, and a comparison with a literal used the displayed name.
- **Fix.** `ObjectNames` parses each name and formats modifiers. A comparison converts its literals to OIDs, and a privilege test looks its table up.
- **Failed attempt.** The first fix quoted the keys of the lookup, but not the name in the test of visibility, so psql did not list a table whose name needs quotes.
- **Cost.** As in PostgreSQL, a name with spaces needs quotes, and a constant that names no table is `42P01`. `format_type` of an interval with a modifier is `0A000`.
- **Test.** `regression/wrong_answers/object_names_are_compared_as_text.py`.
