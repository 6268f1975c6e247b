# With TLS, a drain exceeded its timeout

**Found by.** A model that tested the operator's tools independently.

**Symptom.** With security and one client that did not read, a coordinator with `--drain-timeout 3s` exited after 6.1 s.

**Cause.** `ClientPorts.close` waited for each `SslHandler`, whose close_notify was queued behind the unread rows until Netty's flush
timeout of 3 s.

**Fix.** A stopping node still writes close_notify, but then closes the socket at once, as it does without TLS. A client with a full
socket gets no close_notify. A shorter flush timeout was rejected without a trial, because it would also affect ordinary closes.

**Test.** `ClientPortsTest.closesTlsChannelWithFullSocket`, with a frozen clock. The finder's script depends on timing, so it is not
among the regression scripts.
