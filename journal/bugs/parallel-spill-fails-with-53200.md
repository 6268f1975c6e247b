# Parallel sorts failed with 53200 instead of spilling

Found by a model that tested the system independently. A window over 6 million rows failed with 8 threads under `--max-query-memory 24MB`, and with 64 partitions on a node of 256 MB. One partition succeeded.

**Cause.** Each instance needs buffers that it cannot spill, most of all the 12 readers of a merge. Neither their number nor that of the instances depended on the limit, and a retry repeated both.

**Fix.** The readers of all instances share half of the limit, with at least two each, which also bounds merges of wide rows. A retry after 53200 has a quarter of the partitions, also if `sluice.partition_count` set them.

**Cost.** Narrower merges take more passes and spill space, and a query that keeps failing has further attempts. Neither was measured.

**Test.** `regression/errors/parallel_spill_fails_with_53200.py`.
