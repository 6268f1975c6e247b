# The rows of a failed Iceberg commit were served

Found by a model that tested the system independently. A writer wrote its metadata file and then failed to update its catalog. Queries returned 200 rows instead
of 100.

**Cause.** Without a hint, the highest version was current, although a file `NNNNN-UUID.metadata.json` is written before its commit.

**Fix.** Such a table is refused with 0A000 and the remedies, unless `--iceberg-guess-version` is set. While reading the code, the model that fixed this found
two more cases. The Hadoop catalog's staged file `UUID.metadata.json` counted as a version if its first eight digits were decimal. And a Hadoop table that was
later registered in a catalog stayed at its last `vN`.

**Test.** `IcebergTableTest.refusesVersionThatOnlyCatalogCanConfirm` and `readsRenamedMetadataFileThatIsLaterThanHint`.
