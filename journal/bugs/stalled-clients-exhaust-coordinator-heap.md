# Clients that stopped reading ended a coordinator

**Found by.** A model that tested the system independently.

**Symptom.** About 50 clients that each left one row of 10 MB unread exhausted a heap of 512 MB.

**Cause.** A result's reservation ended with its query, while the result stream and a copy in the socket's buffer still held the rows.

**Fix.** Each result has an account in `ClientMemory`, half of the pool. A chunk is reserved from its first byte on the coordinator until
the socket has taken its last one, and is queued there without a copy. A tenant may hold eight times what remains free, so that other
tenants still fit. Pending socket writes, which are in direct memory, shrink as their budget fills: sizing them by the number of connections
did not bound clients that stalled one after another. A result that does not fit fails with 53200 at once. Retrying it, as for a worker's
memory, was tried: each refusal then took several attempts, the last of which excluded other tenants' heavy queries. The cost is a lock for
each chunk; its effect on speed was not measured.

**Test.** `ClientMemoryTest`, and `regression/crashes/client_memory_is_reserved.py`, which compares the live heap with the reservations.
