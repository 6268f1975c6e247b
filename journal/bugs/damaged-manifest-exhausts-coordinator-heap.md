# Five damaged bytes in a manifest ended a coordinator

- **Found by.** A model that looked only for crashes, independently.
- **Symptom.** A wrong block size in one Iceberg manifest or manifest list ended every coordinator at its refresh or start.
- **Cause.** Avro allocates the size that a block declares. Only the file's last sync marker was checked.
- **Fix.** Every block must lie within the file and end with the sync marker, or the table fails with 58030. A Snappy block may not declare more than its size can expand to; that check has no test.
- **Cost.** One more pass over the block headers.
- **Test.** `regression/crashes/damaged_manifest_exhausts_coordinator_heap.py`, which fails without the fix.
