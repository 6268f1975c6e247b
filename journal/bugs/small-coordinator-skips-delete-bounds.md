# A delete file that a coordinator could not read counted as verified

- **Found by.** A model that tested the clients and tables independently.
- **Symptom.** An equality delete file below 1 MB had 5 million keys and a wrong manifest bound. With a coordinator of 128 MB, its deleted row stayed.
- **Cause.** The check built a table of all keys, and took 53200 for success. The background check of larger files did so for any failure but damage.
- **Fix.** A file with bounds whose keys do not fit gets the background check, which streams them. That is repeated after an outage or a lack of memory; the repetition has no test.
- **Cost.** While it keeps failing, each refresh builds the table's state and reads the file again.
- **Test.** `IcebergTableTest.verifiesBoundsOfSmallDeleteFileWhoseKeysExceedCoordinatorMemory`.
