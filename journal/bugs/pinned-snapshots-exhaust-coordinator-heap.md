# Outdated snapshots exhausted a coordinator's heap

- **Found by.** A model that tested the clients independently. The model that fixed it found the case of cursors.
- **Symptom.** 17 idle `REPEATABLE READ` transactions, or as many idle cursors, each begun after another commit to an Iceberg table with equality deletes, ended a coordinator of 256 MB.
- **Cause.** Only a table's current files were reserved. Each such commit changes the descriptor of every file, so each reader retained 12 MB of its own.
- **Fix.** `PinnedSnapshots` measures what each transaction's snapshot does not share with the next one, and `RetainedManifests` what running queries read and the catalog no longer has. Both reserve it if the pool has room. Beyond an eighth and a third of the pool, the oldest readers get the retryable 40001 and 72000. The largest single change does not count, so that one compaction fails no reader. Refusing new readers instead would let idle ones block all others.
- **Cost.** A pass over the manifests for each new snapshot while older ones are in use; not measured.
- **Test.** `PinnedSnapshotsTest`, `RetainedManifestsTest` and `regression/crashes/pinned_snapshots_exhaust_coordinator_heap.py`.
