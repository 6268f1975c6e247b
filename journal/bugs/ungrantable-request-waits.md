# A scan waited 50 s for buffers that could never fit

- **Found by.** A model that measured the cost of [reserving decompression windows](unreserved-windows-and-copies.md).
- **Symptom.** 32 ZSTD columns with pages of 16 MB failed with 53200 after 61 s on a worker of 256 MB.
- **Cause.** A request failed at once only above the pool's capacity. No waiting request gets the last half of the reserve, and a stream that is refused there asks for just that much. Each of its attempts waited 10 s.
- **First attempt.** Failing only what an empty pool could not grant took that query to 9 s, which its attempts spent decoding. But 1,000 struct members on 128 MB still waited 44 s: the request was 1 MB below that limit, and the node held 1.1 MB.
- **Fix.** A request that does not fit waits only if an empty pool could grant it without the reserve. The struct then failed after 3.8 s. All times are single runs on shared cores.
- **Cost.** A stream that needs 90 to 95% of the pool is retried instead of waiting for other queries. A request that would fit in an empty pool, but not beside the rest of its own attempt, still waits 10 s for that to be released.
- **Test.** `MemoryArbitratorTest.requestThatAnEmptyPoolCouldNotGrantFailsAtOnce` and `requestThatNeedsTheReserveOfAnEmptyPoolDoesNotWait`, which fail without the fix. `regression/hangs/scan_waits_for_memory_of_own_query.py` shows the remaining wait, as an expected failure.
