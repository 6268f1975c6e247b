# A replaced data directory counted as a worker's own copy

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** After `--data` was replaced by a rename or a new symbolic link, the next restart of a worker made the coordinator hash every file, and queries failed with 72000 meanwhile.
- **Cause.** Each node took the directory's inode at its start as the identity of its copy.
- **Fix.** The identity is the device, root and mount point of the mount that holds the directory. The device alone would confuse two bind mounts of one file system.
- **Cost.** None. A link that is moved to another file system still counts as a copy.
- **Test.** `regression/operation/replaced_data_directory_counts_as_copy.py`.
