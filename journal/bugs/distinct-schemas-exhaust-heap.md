# Many different schemas ended a node that ran no query

- **Found by.** A model that tested the system independently.
- **Symptom.** `OutOfMemoryError` when 19,600 files with 200 columns and different optional ones appeared.
- **Cause.** Only equal schemas were shared, and none was reserved.
- **Fix.** Schemas share their equal columns, and the catalog reserves each distinct schema and column as it reads the footer.
- **Cost.** One more hash of each column for each footer that is read. Not measured.
- **Test.** `SchemaMemoryTest`.
