# An equality on the time column read blocks that were not loaded

- **Found by.** A model that tested release 0.4.0 independently.
- **Symptom.** A repeated `created_at = ...` failed with an internal error once its rows came from the disk tier.
- **Cause.** Of a sorted time column that is only searched, just the edges of the range are read. The block index decoded the blocks between them.
- **Fix.** A sorted column gets no block index. Its search and its bounds already skip those blocks.
- **Cost.** None known; not measured.
- **Test.** `regression/errors/time_equality_reads_missing_block.py`.
