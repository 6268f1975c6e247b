# A REST catalog's reply ended its coordinator

- **Found by.** The model that bounded metadata files suspected it, and another reproduced it.
- **Symptom.** A reply of 60 MB ended a node of 256 MB with `OutOfMemoryError`.
- **Cause.** Iceberg-core built a tree of the whole reply. The reader of metadata files also built one of each single field before it checked its limit.
- **Fix.** The reply is streamed through that reader, which now counts each token. What does not fit fails its table with 53200.
- **Cost.** Metadata that has grown by over 32 kB, or whose current snapshot is not among the last 32, is requested again.
- **Test.** `IcebergTableTest.readsRepliesOfRestCatalogWithinReservedMemory`, `regression/crashes/rest_reply_exhausts_heap.py`.
