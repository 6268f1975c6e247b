# A full pool closed connections that had buffered bytes

- **Found by.** A model that read the reservations of connections.
- **Symptom.** While a query filled the pool, a client with over 2 kB of unprocessed input got a fatal 53200, and one with unsent output lost its connection without an error.
- **Cause.** Those buffers exist before they are reserved, and were reserved only from the pool, which any tenant's query can fill.
- **Fix.** `BufferReservation` then uses the limit on sessions, which is outside the pool. If both are full, a client that does not read still loses its connection, because no error can reach it; the node logs that.
- **Test.** `ClientMemoryTest.keepsAConnectionWithBufferedInputWhileThePoolIsFull` and `keepsAConnectionWithUnsentOutputWhileThePoolIsFull`.
