# An Iceberg map with struct keys was unreadable

- **Found by.** A model that tested the connectors independently.
- **Symptom.** The column gave 42804, although the same file was readable in a plain table.
- **Cause.** The file's map was read as a list of entries, but the table's schema declared a map.
- **Fix.** The table's schema also declares the list, whose key and value keep their field ids. It has no cost.
- **Test.** `regression/errors/iceberg_map_with_struct_keys_fails.py`.
