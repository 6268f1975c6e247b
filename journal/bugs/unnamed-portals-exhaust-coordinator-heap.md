# Unnamed statements and portals ended a coordinator

**Found by.** A model that tested the system independently.

**Symptom.** 165 idle connections that had each bound a parameter of 3 MB exhausted a heap of 512 MB.

**Cause.** Only named objects were reserved. The text of a running simple query, an HTTP request and the input buffer after a large message
were not either.

**Fix.** All of these are reserved from the pool, with a share for each tenant. The sessions' sixteenth of the memory would have refused
single ordinary statements on small nodes. Buffers shrink once they are consumed.

**Test.** `ClientMemoryTest`, and `regression/crashes/client_memory_is_reserved.py`, which compares the live heap with the reservations.
