# A burst of status requests ended a coordinator

- **Found by.** A model that looked only for crashes, independently.
- **Symptom.** 80 simultaneous requests for replies of 10 MB ended a coordinator of 256 MB.
- **Cause.** A connection whose reply did not fit was closed and released its reservation, but kept its buffer. It stayed reachable while the event loop wrote the other replies.
- **Fix.** `SocketWriter` drops its buffer with the reservation, for HTTP and PostgreSQL connections alike.
- **Cost.** None.
- **Test.** `regression/crashes/status_burst_exhausts_coordinator_heap.py`, which fails without the fix.
