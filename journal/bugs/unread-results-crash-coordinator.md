# Idle cursors over small results ended a coordinator

**Found by.** A model that tested the system independently.

**Symptom.** 2,620 cursors that had fetched one row of 90 kB exhausted a heap of 256 MB.

**Cause.** A query ended, and released its window, once its last chunks were in the result stream. The last chunk was never reserved.

**Fix.** As in [stalled-clients-exhaust-coordinator-heap.md](stalled-clients-exhaust-coordinator-heap.md). A named portal also
reserves 3 kB for what it retains of its query.

**Test.** `ClientMemoryTest`, and `regression/crashes/client_memory_is_reserved.py`, which compares the live heap with the reservations.
