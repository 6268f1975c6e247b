# The query log dropped every line while it could not be renamed

- **Found by.** A model that tested the operator's tools independently, as a lead.
- **Symptom.** With a directory at the path of the last archive, a full `queries.jsonl` got no further line, although it was writable. The node's log reported that. It was reproduced on the class, not on a node.
- **Cause.** A line was written only after a successful rotation.
- **Fix.** The node logs `cannot rotate the query log`, appends to the full file, and repeats the rotation for each line.
- **Cost.** That file can grow to 1 GB. Lines are dropped beyond that, because the log shares its disk with spills and caches.
- **Test.** `QueryLogTest.appendsUpToTheSizeOfAllFilesWhileRotationFails`.
