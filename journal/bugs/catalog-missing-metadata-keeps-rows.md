# Deleted rows stayed on disk if a REST catalog could not deliver a commit

- **Found by.** A model that tested recent fixes independently.
- **Symptom.** A catalog answered 404 `NotFoundException` for a commit's metadata file, or sent metadata without its current snapshot. The rows that the commit had deleted stayed in the disk tier.
- **Cause.** Both counted as an outage, unlike the same damage in a directory.
- **Fix.** Both count as an unreadable commit. A reply that is cut off or is no JSON remains an outage.
- **Cost.** A table whose commit is repaired after `--refresh-interval` plus `--max-staleness` is loaded again.
- **Test.** `regression/lost_changes/catalog_missing_metadata_keeps_rows.py`.
