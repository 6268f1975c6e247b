# A scan that queued for memory was failed for an earlier fault

- **Found by.** A model that read the watchdog. It was then reproduced in the simulator.
- **Symptom.** After a worker's crash, the next attempt waited for the memory of an older query. After 26 s it failed with 08006, which named the crash.
- **Cause.** An operator's wait for memory counted as progress, as the manual says. A scan's wait counted only while the worker was reading for other queries.
- **Fix.** Both count alike.
- **Kept.** While a read of the same worker is stalled, a scan's wait for memory still counts as a wait for that read, which may hold the memory.
- **Cost.** Such a query now waits as long as it would have without the fault.
- **Test.** `ProgressWatchdogTest.failsNoQueryWhoseScanIsQueuedForMemory`.
