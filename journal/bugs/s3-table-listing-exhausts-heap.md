# The listing of an S3 prefix's tables ended a coordinator

- **Found by.** A model that looked only for crashes, independently.
- **Symptom.** A million loose objects, or 1.5 million prefixes, directly below `--data` ended a coordinator of 256 MB at each start.
- **Cause.** `S3ObjectStore.listLevel` kept all pages with their objects, although the list of tables needs only their prefixes.
- **Fix.** It streams the pages. That has no cost.
- **Open.** The names themselves are not reserved, in the store, in `DirectoryNamespace` or in `RefreshingCatalog`. `TableQuota` limits only the tables that are tracked. No fix was tried.
- **Test.** `regression/crashes/s3_loose_objects_exhaust_coordinator_heap.py`, which fails without the fix. `s3_table_names_exhaust_coordinator_heap.py` is an expected failure.
