# A restored segment store gave the rows of a deleted file

- **Found by.** A model that did not write the code, testing the store's promises.
- **Symptom.** The store was replaced by an older copy and the coordinator restarted, while the workers kept running. A query then had the rows of a deleted file and lacked those of a new one.
- **Cause.** The coordinator committed the lost version numbers again, with other row ids. A worker accepted any cached version at or above the number in a split.
- **Fix.** Splits and tasks name a version with its random commit id. A worker that does not know the pair compares both it and its cached version with the store, in two reads. A partition's manifest records the commit of the table that it has consumed, and is checked in the same way before any node caches it. After a mismatch, queries read the files and the store is built again.
- **First attempt.** It only made a node read a table's log as far as its partitions' row ids. A copy whose partition logs were newer than its table log still paired two histories.
- **Limit.** A commit whose history the garbage collector has deleted cannot be checked. The collector reads every manifest a grace period before that.
- **Test.** `regression/wrong_answers/store_rollback_repeats_log_versions.py`, `ManifestLogTest` `StoreMaintainerTest`, and `store_loses_table_log.py`, in which the same happens without a restore, because only the tables' logs are deleted.
