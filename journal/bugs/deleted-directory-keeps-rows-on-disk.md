# The rows of a deleted local location stay on disk

Open.

- **Found by.** A model that tested the clients and connectors independently.
- **Symptom.** After the whole directory of a schema is deleted, its tables fail with 72000, and their rows stay in the disk tier.
- **Cause.** A missing directory counts as an outage, because an absent mount gives the same error.
- **Rejected fix.** The rule for [a deleted bucket](deleted-bucket-keeps-rows-on-disk.md) would empty the caches whenever a mount is absent for longer than `--max-staleness`, although rows must outlast an outage (`RefreshingCatalogTest.keepsPartsDuringOutage`). Comparing the device of the nearest existing ancestor with that of the last listing may tell the two apart. That is untried.
- **Workaround.** Delete the tables' directories and keep the schema's, or create that again.
- **Test.** `regression/lost_changes/deleted_directory_keeps_rows_on_disk.py`, an expected failure.
