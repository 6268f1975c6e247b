# Canceled scans of a blocked file kept all I/O threads

- **Found by.** A model that tested hangs independently.
- **Symptom.** Cold queries of other tables had no result.
- **Cause.** The disk fill held `FileGroup.openLock` in a blocked `open`, and each scan waited for that monitor.
- **Fix.** `ExclusiveRead` replaces the lock. Its waiters leave when their scan is canceled, share the reader's I/O error, and give up their place in the I/O pool if the read has taken over 1 s.
- **Cost.** A waiter polls for its cancellation every 200 ms.
- **Test.** `regression/hangs/blocked_fill_keeps_threads_of_canceled_scans.py`; `ExclusiveReadTest`.
