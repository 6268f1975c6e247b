# Empty lists and maps of another type made their column unreadable

- **Found by.** A model that tested the system independently.
- **Symptom.** A file with only empty values of `list<struct>` or `map<text, text>`, beside files of `list<bigint>` or `map<bigint, bigint>`, gave 42804. With more rows it even decided the type.
- **Cause.** Only a leaf of NULLs fitted any type, not the structure above it or the key of a map.
- **Fix.** A list or map whose statistics show no value fits any list or map. Without statistics it still gives 42804, because workers could not tell it from a real conflict.
- **Test.** `SchemaMergerTest.fitsEmptyCollectionToAnyOther`. `regression/errors/empty_lists_without_statistics.py` is the expected failure for the rest.
