# Empty lists and maps of another type made their column unreadable

- **Found by.** A model that tested the system independently.
- **Symptom.** A file with only empty values of `list<struct>` or `map<text, text>`, beside files of `list<bigint>` or `map<bigint, bigint>`, gave 42804. With more rows it even decided the type.
- **Cause.** Only a leaf of NULLs fitted any type, not the structure above it or the key of a map.
- **Fix.** A list or map without elements fits any list or map. If its statistics do not show that, the coordinator and each worker read its levels, but only after a conflict of types.
- **Failed attempt.** Workers that took any small chunk without bounds for empty failed the queries that exclude a file with a real conflict.
- **Test.** `SchemaMergerTest.fitsEmptyCollectionToAnyOther`. `regression/errors/empty_lists_without_statistics.py`.
