# One message blocked a network thread

**Found by.** A model that tested the system independently.

**Symptom.** An array parameter of 4 MB, or 100,000 `SET` statements in one query, delayed other tenants' queries by up to seconds.

**Cause.** The shared network thread parsed and ran them without yielding.

**Fix.** Statements, parameters and HTTP bodies whose parsing needs over 128 kB go to two threads of their own, and a simple query yields
every 32 statements. The cost is two thread hand-offs for such a message.

**Test.** `QueryGatewayTest` and `SimpleQueryYieldTest`. The latency of other tenants was checked on real processes; the suite has no timed test of it.
