# A Hive ACID table that Impala wrote was read as a plain table

- **Found by.** A model that tested the clients and file formats independently.
- **Symptom.** With `delta_1_1/` and `base_2/`, overwritten rows were counted, without a warning. The layout is that of the source of Impala's table sink; Impala itself was not run.
- **Cause.** `ForeignFormats` required write ids of seven digits, as Hive pads them.
- **Fix.** An unpadded directory counts if a file in it has Impala's form of name, `ID-ID_NUMBER_data.*`. The table then fails with 0A000. Accepting any digits alone was rejected, because it would refuse a plain `base_2024/`.
- **Test.** `DirectoryTableTest.refusesTableFormatByName` and `readsPlainDirectoriesNamedLikeWriteIds`.
