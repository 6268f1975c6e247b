# A map with nested keys conflicted with its own type

- **Found by.** A model that tested the system independently.
- **Symptom.** The only file of a table gave 42804.
- **Cause.** A JSON object has only scalar keys, and the missing projection was reported as a conflict.
- **Fix.** Such a map is the list of its entries.
- **Test.** `SchemaMergerTest.readsMapWithNestedKeysAsListOfEntries`.
