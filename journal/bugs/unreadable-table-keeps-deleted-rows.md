# A table without a readable snapshot kept its deleted rows

- **Found by.** A model that tested the clients and tables independently.
- **Symptom.** All 140,000 rows of a deleted file stayed in the disk tier if it was the last readable one beside a damaged file, or if its Iceberg table also lost its metadata.
- **Cause.** `PartInventory` kept the previous parts of every unreadable table. And a plain table without a readable file failed as a whole, although its listing had succeeded.
- **Fix.** Parts are kept only during an outage, by the rule that a joining worker already followed. A plain table without a readable file keeps its columns and publishes its listing, as one without any file does.
- **Cost.** A table that is refused for over 15 s, as after revoked access or with 53200, is loaded again afterwards.
- **Limit.** During an outage nothing shows which files have left, so their rows stay until it ends. An [unreadable Iceberg commit](unreadable-commit-keeps-deleted-rows.md) counts as one only at first.
- **Tests.** `RefreshingCatalogTest.retiresPartsOfDeletedAndDamagedFilesAndOfRefusedTables` and `keepsPartsDuringOutage`. They replace a test that required a damaged file's old rows to stay.
