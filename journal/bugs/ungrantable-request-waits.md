# A scan waited 50 s for buffers that could never fit

- **Found by.** A model that measured the cost of [reserving decompression windows](unreserved-windows-and-copies.md).
- **Symptom.** 32 ZSTD columns with pages of 16 MB failed with 53200 after 61 s on a worker of 256 MB.
- **Cause.** A request failed at once only above the pool's capacity. No waiting request gets the last half of the reserve, and a stream that is refused there asks for just that much. Each of its attempts waited 10 s.
- **Fix.** A request that an empty pool could not grant fails at once. The same query failed after 9 s, which its attempts spent decoding. Both times are single runs on shared cores.
- **Cost.** None. A request that would fit in an empty pool, but not beside the rest of its own attempt, still waits 10 s for that to be released.
- **Test.** `MemoryArbitratorTest.requestThatAnEmptyPoolCouldNotGrantFailsAtOnce`, which fails without the fix.
