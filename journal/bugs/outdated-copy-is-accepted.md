# A worker's outdated copy of a file was accepted

Found by a model that tested the system independently. A copy with the same size and last 32 KB gave the sums of the old file.

**Cause.** The coordinator hashed a file's content only after it had seen an earlier version, and not above 8 MB.

**Fix.** A worker names the origin of its data directory when it joins. Once one differs from the coordinator's, the coordinator hashes all files, and a worker
accepts a copy only by that hash. Clusters that share a file system pay nothing. With copies, each coordinator reads all data after each start, and each worker
reads a whole file before its first column. The time for that was not measured.

**Test.** `LocalObjectStoreTest.rejectsCopyThatDiffersFromStart`.
