# Long Iceberg histories exhausted a coordinator's heap

- **Found by.** A model that tested crashes independently.
- **Symptom.** With 20 tables of 43,000 unexpired commits each, a coordinator of 256 MB ended with `OutOfMemoryError` at its start.
- **Cause.** Each refresh collected all files of `metadata/`, manifests included, without a reservation. `DirectoryNamespace` did the same for a table named `metadata`.
- **Fix.** Both filter the listing as it arrives. Only metadata files are kept, and each is reserved first. The reservation stays between refreshes, so that running queries cannot make an unchanged table fail.
- **Cost.** 512 bytes and twice its location for each metadata file. A table that does not fit fails with 53200.
- **Test.** `regression/crashes/iceberg_metadata_directory_exhausts_coordinator_heap.py`.
