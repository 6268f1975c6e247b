# A manifest with growing Avro blocks was refused although it fitted

- **Found by.** A model that tested recent fixes independently.
- **Symptom.** A coordinator of 256 MB gave 53200 for a manifest with two blocks of 16 MB if the second was slightly larger.
- **Cause.** The [reservation for blocks](large-manifest-block-exhausts-heap.md) at least doubles with each repetition, and the read failed if the doubled size did not fit.
- **Fix.** The read then reserves exactly for the largest block that it has met.
- **Cost.** Near the memory limit, a manifest may be fetched once for each block that is larger than all before it.
- **Test.** `regression/errors/growing_manifest_block_doubles_reservation.py`.
