# An oversized message gave no error

**Found by.** A model that tested the system independently.

**Symptom.** Drivers reported a lost connection instead of 54000 or HTTP 413.

**Cause.** The socket was closed with unread input, so the kernel reset the connection while the client still sent.

**Fix.** The PostgreSQL protocol skips the message and reports an ordinary error, also when the sessions' memory is full. HTTP closes only
its output, and discards the input for up to 10 s.

**Test.** `WireProtocolTest.enforcesLimits`, which now expects the session to continue, and
`HttpApiTest.refusesOversizedBodyToClientThatSendsItFirst`.
