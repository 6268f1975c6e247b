# A node logged an error while it stopped

- **Found by.** The [soak](../memory-under-load.md#soak).
- **Symptom.** A `RejectedExecutionException` from `BackgroundQueue` after SIGTERM.
- **Cause.** An I/O operation outlasted the event loop, and then set a timer.
- **Fix.** An event loop that has stopped drops further actions, for all callers.
- **Cost.** None.
- **Test.** `EventLoopTest`.
