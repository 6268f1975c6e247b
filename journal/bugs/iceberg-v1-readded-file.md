# A file that was added again kept its old rows

Found by a model that tested the system independently. In format version 1, a corrected file of the same path and size was read from the cache.

**Cause.** Versions of a location differed by their sequence number, which is always 0 there.

**Fix.** Such a file is identified by the snapshot that added it. iceberg-core does not expose that, so these manifests are read twice. The manifest's own
snapshot id would be free, but would reload all files whenever manifests are merged.

**Test.** `IcebergTableTest.readsNewContentOfFileThatIsAddedAgain`.
