# Groupings with many calls failed with 53200 instead of spilling

Found by `bench fuzz --large`, run by the model that wrote that mode. Under `--max-query-memory 48MB`, 22 of 450 queries were refused, all with eight or more `stddev_pop` calls over nearly unique keys.

**Cause.** A full table leaves a quarter of the limit. One batch of 2,048 states took about 2 MB, and its copies in the exchange exceeded that quarter. The log of unique keys could also hold three quarters while it was moved into the table.

**Fix.** A batch has fewer groups if their states would exceed about 512 kB, and the log takes at most half of the limit. All 22 queries then succeeded. The effect on speed was not measured.

**Open.** Three other queries of that run were refused, two of them again after the fix. In the one that was examined, the buffers of an uncached scan of 3.2 kB strings held 45 MB.

**Test.** `MemoryCapTest.groupsWithManyCallsSpill`.

**A later attempt to reproduce the rest** ran 450 of these queries on two workers of 1 GB with four threads and 48 MB, at 0, 1 and 5 partitions, and 400 of the fuzzer's further queries at 0 and 5. None was refused,
so the share of 4% no longer holds for that setup. Two other causes of 53200 were found and fixed: [tables of codes](code-tables-exceed-query-memory.md) and [many source stages](union-of-many-groupings-exceeds-memory.md).
