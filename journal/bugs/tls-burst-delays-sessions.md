# A burst of TLS connections delayed open sessions and new connections

- **Found by.** A model that built the fault harness.
- **Symptom.** Of 512 simultaneous connections to cold coordinators, 230 passed pgjdbc's 5 s timeout for the answer to SSLRequest.
- **Cause.** A handshake takes several milliseconds of CPU time before the JIT has compiled it, and ran on the network thread.
- **Fix.** Its cryptography runs on threads of its own. With a cold coordinator and a worker on two cores of a busy machine, 2,000 connections within a second got their answer in 1.8 s instead of 3.6 s, and an open session's slowest query took 0.4 s instead of 1.5 s (one run each). With 512, both versions answered within 2.3 s in three runs each.
- **One core.** There the last of 512 connections still got its answer after 4.5 to 8 s. The network thread has a quarter of that core beside the compilers and the cryptography, and each turn of its event loop also completes the earlier handshakes, which takes most of its 1.7 s of CPU time. Accepting 1,024 connections in each turn and creating the TLS engine on the other threads gave 4.8 to 6.4 s, and was not kept. BoringSSL was not tried, since its state lies outside the memory cap.
- **Second fix.** I had assumed that this needs a separate event loop. The order suffices: a turn of the loop accepts many connections and now starts only one handshake. The last of 900 answers came after 2.5 s instead of 5.4 s, and the burst ended after 3.7 s instead of 6.3 s (one run each). On a busy machine that still took 3.4 to 5.2 s in three runs, and 3.3 and 3.5 s with 128 instead of 16 connections in each turn. A semaphore would let silent clients block all handshakes.
- **Root cause.** The 128 never applied: each turn ended after one accept, so every answer waited for one more handshake. Netty 4.2's guess whether more is readable suits byte counts, and not a listener. Kernel timestamps showed the answers trickling out, while a profile had only 0.35 s of accepting. Holding handshakes back during a burst changed nothing, probably because no queue ever formed. With `respectMaybeMoreData(false)`, the last answer came after 0.6, 0.5 and 0.6 s, alternately with 5.8, 4.8 and 4.3 s, on a busy machine.
- **Test.** `SecurityTest.runsHandshakeOnAnotherThread`. `regression/hangs/tls_burst_exceeds_driver_timeout.py`.
