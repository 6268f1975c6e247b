# Turning the disk tier off left its files

- **Found by.** A model that tested the system independently.
- **Symptom.** After a restart with `--disk-cache-size 0`, deleted rows stayed in `cache/` indefinitely.
- **Cause.** Only an open tier deleted files.
- **Fix.** A node without a tier deletes the files at its start.
- **Cost.** None.
- **Test.** `DiskTierTest.deletesItsFilesWhenItIsTurnedOff`.
