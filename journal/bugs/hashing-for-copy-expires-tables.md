# Hashing for a worker's copy expired all tables

- **Found by.** A model that tested the system independently.
- **Symptom.** After a worker with its own copy joined, all queries failed with 72000 until the coordinator had read all data.
- **Cause.** One refresh hashed all files.
- **Fix.** A thread for each table hashes them, and each refresh takes the finished hashes.
- **Cost.** A table's files are hashed one at a time instead of 96 at once, and its refreshes take 1 s longer meanwhile. Not timed.
- **Test.** `DirectoryTableTest.keepsRefreshingWhileFilesAreHashedForAnotherCopy`.
