# The rows of a deleted local location stayed on disk

- **Found by.** A model that tested the clients and connectors independently.
- **Symptom.** After the whole directory of a schema was deleted, its tables failed with 72000, and their rows stayed in the disk tier.
- **Cause.** A missing directory counted as an outage, because an absent mount gives the same error.
- **Fix.** `DirectoryPresence` compares the device of the nearest existing ancestor with the one that the directory had. If they are equal, and the directory has not merely got another name there, the rule for [a deleted bucket](deleted-bucket-keeps-rows-on-disk.md) applies.
- **Rejected.** Applying that rule to every missing directory would empty the caches whenever a mount is absent. An open descriptor would show a deletion exactly, but prevents unmounting.
- **Cost.** A directory that is moved elsewhere for longer than `--max-staleness`, or an absent bind mount of the same device, is loaded again.
- **Test.** `regression/lost_changes/deleted_directory_keeps_rows_on_disk.py`.
