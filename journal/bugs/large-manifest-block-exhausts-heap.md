# A manifest with one large Avro block ended a coordinator

- **Found by.** A model that looked for crashes independently.
- **Symptom.** A valid manifest of 4,000 files and 1,000 columns in one block of 127 MB ended a coordinator of 256 MB at each start.
- **Cause.** A read reserved twice the compressed size. The codecs then decompressed a block of any size.
- **Fix.** A codec holds a block only up to the size that its read has reserved, 256 kB at first, and counts the rest. The read is then repeated with a reservation of four times that block, or fails with 53200.
- **Cost.** A manifest with a block above 256 kB is fetched again, once for each doubling while that fits. One whose block exceeds about a quarter of the catalog's memory is refused, although it may have fitted in the free heap. Avro's writer ends a block at 64 kB.
- **Test.** `regression/crashes/large_manifest_block_exhausts_coordinator_heap.py`, which fails without the fix.
