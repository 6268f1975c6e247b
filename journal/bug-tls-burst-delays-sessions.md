# A burst of TLS connections delayed open sessions and new connections

- **Found by.** A model that built the fault harness.
- **Symptom.** Of 512 simultaneous connections to cold coordinators, 230 passed pgjdbc's 5 s timeout for the answer to SSLRequest.
- **Cause.** A handshake takes several milliseconds of CPU time before the JIT has compiled it, and ran on the network thread.
- **Fix.** Its cryptography runs on threads of its own. With a cold coordinator and a worker on two cores of a busy machine, 2,000 connections within a second got their answer in 1.8 s instead of 3.6 s, and an open session's slowest query took 0.4 s instead of 1.5 s (one run each). With 512, both versions answered within 2.3 s in three runs each.
- **Remaining.** On one core, 512 connections take 4.5 to 7 s in both versions, because the compiler and the handshakes need that much CPU time. Accepting 256 connections in each turn of the event loop changed nothing. BoringSSL was not tried, since its state lies outside the memory cap.
- **Test.** `SecurityTest.runsHandshakeOnAnotherThread`.
