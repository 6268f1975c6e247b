# A restored segment store gave the rows of a deleted file

- **Found by.** A model that did not write the code, testing the store's promises.
- **Symptom.** The store was replaced by an older copy and the coordinator restarted, while the workers kept running. A query then had the rows of a deleted file and lacked those of a new one.
- **Cause.** The coordinator committed the lost version numbers again, with other row ids. A worker accepted any cached version at or above the number in a split.
- **Fix.** Splits and tasks name a version with its random commit id. A worker that does not know the pair compares both it and its cached version with the store, in two reads. It also reads a table's log as far as any partition's manifest goes, so no stale manifest escapes that check. After a mismatch, queries read the files and the store is built again.
- **Open.** A partition's manifest does not record which commit of the table it consumed. So a copy whose partition logs are newer than its table log, or a second coordinator that outlives the restore, can still pair two histories. Recording that commit id would close both, and changes the format.
- **Test.** `regression/wrong_answers/store_rollback_repeats_log_versions.py`, and `ManifestLogTest`.
