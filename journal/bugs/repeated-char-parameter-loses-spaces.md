# A repeated parameter beside `character` had other trailing spaces

- **Found by.** A model that tested the recent fixes independently.
- **Symptom.** `CASE WHEN name::char(3) = $1 THEN $1 END` gave `'b  '` for the untyped `'b '`.
- **Cause.** `ParameterTable.assignType` kept the type of the first use with its length. That type trims its input and pads its output.
- **Fix.** As in PostgreSQL, an inferred type has no length. A placeholder drops trailing spaces only if none of its uses can observe them (`PlaceholderUses`); otherwise such a value is error 0A000.
- **Rejected.** Refusing trailing spaces in every `character` placeholder is simpler, but breaks `code = $1 OR $1 IS NULL` with a padded value that a client has just read. Storing the padding would remove the error, and needs a second string comparison in every operator.
- **Test.** `regression/wrong_answers/repeated_char_parameter_loses_spaces.py` compares 12 expressions and 6 values with PostgreSQL.
