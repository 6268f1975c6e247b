# A restored users.json was not reloaded

**Found by.** A model that tested the operator's tools independently.

**Symptom.** A file of the same size and modification time, installed with `cp -p`, was never loaded.

**Cause.** The version of a file was its inode, size and modification time.

**Fix.** The version includes the status change time.

**Test.** `FileReloaderTest.reloadsFileOfEqualSizeAndModificationTime`.
