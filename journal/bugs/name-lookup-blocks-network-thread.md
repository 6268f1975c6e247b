# Name lookups blocked the network threads

**Found by.** A model that tested the operator's tools independently.

**Symptom.** With advertised host names and a silent name server, a query took 45 to 73 s to fail, and workers did not answer `/health`.

**Cause.** Netty's default resolver runs the blocking lookup on the event loop.

**Fix.** Names are resolved on threads of their own, within the timeout for a connection.

**Test.** `NettyTransportTest.blockedNameLookupDelaysNoOtherLinkAndTimesOut`. Also checked on real processes with a name server in a private network namespace.
