# A transaction brought deleted rows back into the disk tier

- **Found by.** An earlier audit of the code by a model.
- **Symptom.** After a `REPEATABLE READ` transaction had read the file of an earlier Iceberg snapshot, its rows stayed on the worker's disk.
- **Cause.** A coordinator announced each removed file once, 15 s after its removal.
- **Fix.** It announces the removed files of a query again if that has pinned its snapshot or has run for over 7.5 s. The footers and manifests of removed files still stay in memory, reserved and within their limits.
- **Test.** `regression/lost_changes/old_snapshot_restores_deleted_rows.py`.
