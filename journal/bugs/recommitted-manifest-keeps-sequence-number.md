# An Iceberg manifest that was committed again kept its first sequence number

- **Found by.** A model that looked for wrong answers independently.
- **Symptom.** A transaction deleted a data file and appended its prepared manifest again. An older equality delete still removed a row, until the coordinator restarted.
- **Cause.** Entries inherit their sequence number and snapshot id from the manifest list, but the cache of parsed manifests had only the location as its key.
- **Fix.** Both inherited values are part of the key.
- **Cost.** A manifest is read again when a writer changes either value.
- **Test.** `IcebergTableTest.appliesNoOlderDeleteToManifestThatIsCommittedAgain`, which fails without the fix.
