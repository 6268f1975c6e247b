# A file that arrived between two equality deletes kept its wrong bounds

- **Found by.** A model that tested the clients and tables independently.
- **Symptom.** A file of 10 rows with a wrong manifest bound arrived after a compaction had removed the table's equality deletes. A later delete of one of its rows was not applied until the coordinator restarted.
- **Cause.** [The verifier](tenant-and-time-bounds-are-not-verified.md) had one flag for each file, and compared only the bounds of the current deletes' columns. It cleared the flags only for a column that the table's deletes had never used.
- **Fix.** It records for each file which bounds it has compared. A file is verified while those include all that are in use.
- **Cost.** About 24 bytes for each file, and 24 to 100 more under equality deletes, by estimate. They have no reservation of their own.
- **Test.** `IcebergTableTest.verifiesBoundsOfFileThatArrivesBetweenEqualityDeletes`.
