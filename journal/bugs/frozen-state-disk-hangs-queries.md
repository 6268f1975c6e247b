# A frozen state directory hung queries

- **Found by.** A model that tested the system independently.
- **Symptom.** While a worker's state disk was frozen, each query that spilled there waited until its timeout, and the worker stayed ready. Blocked cache writes took its I/O threads from other queries too.
- **Cause.** File operations have no timeout, and only those on `--data` were watched.
- **Fix.** When an attempt has only waited for I/O for 2 s, `DiskWatchdog` writes a temporary file on a thread of its own. If that takes 5 s, the worker is not ready and gets no attempts, unless most workers are in that state. After 15 s the waiting attempts fail with 58030 and are retried once.
- **Cost.** A disk that is merely so slow has the same effect. The blocked threads and the buffers of their writes return only when the disk does.
- **Test.** `RetryLimitsTest.endsWithinThirtySecondsIfTheDiskOfAWorkerStopsAnswering`. With `fsfreeze` on one of two real workers, four spilling queries were answered after 26 s.
