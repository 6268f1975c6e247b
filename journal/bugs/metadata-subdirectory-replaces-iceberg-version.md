# A subdirectory of `metadata/` decided an Iceberg table's version

- **Found by.** A model that tested the clients and connectors independently.
- **Symptom.** A metadata file that had been moved to `metadata/reverted/` stayed current, and a copy of the hint in a subdirectory replaced the hint. The staging directory of Spark's `rewrite_table_path` failed the table with 0A000.
- **Cause.** `MetadataDirectory` listed `metadata/` at any depth, and matched only the last path element.
- **Fix.** `ObjectStore.visitChildren` reports only the files directly in the directory.
- **Cost.** None. Subdirectories are still listed.
- **Test.** `regression/wrong_answers/metadata_subdirectory_replaces_iceberg_version.py`.
