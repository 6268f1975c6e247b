# A long Iceberg history ended its coordinator

- **Found by.** A model that tested the system independently.
- **Symptom.** One table of 86,400 snapshots, or 24 of 10,080, ended a node of 256 MB with `OutOfMemoryError`.
- **Cause.** Each metadata file was parsed whole and kept, without a reservation and for all tables at once.
- **Fix.** The file is streamed, and only the current snapshot and the last 32 are kept. The parse and its result are reserved, and so is each read of a manifest. A REST catalog is asked only for the snapshots that branches and tags name.
- **Cost.** A compaction's output is loaded ahead only if a refresh sees at most 31 new commits, or one in a REST catalog.
- **Test.** `IcebergTableTest.keepsOnlyRecentSnapshotsAndCurrentOne` and `refusesManifestThatDoesNotFitInMemory`, `regression/crashes/iceberg_snapshot_history_exhausts_heap.py`.
