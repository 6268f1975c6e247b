# A file access that never returned hung its queries

Found by a model that tested the system independently. A worker whose `open(2)` blocked still answered probes, so nothing ended the query.

**Cause.** Local file operations have no timeout, and cannot be interrupted.

**Fix.** `StallMonitor` knows the running operations. Once one has lasted 5 s, each scan of that worker that ends no task for 18 s fails with 58030, and is
retried once. The blocked threads stay blocked, so a spill on that worker can still wait for them. A thread with a timeout for each operation was rejected: it
adds a hand-over and a copy to every read.

**Test.** `regression/hangs/blocked_read_hangs_query.py`.
