# A forwarded cancellation stopped the next statement

**Found by.** A model that tested the system independently.

**Symptom.** Of 300 queries that were sent after a CancelRequest to another coordinator had been closed, about half failed with 57014.

**Cause.** The connection was closed before the request had reached the session, although clients take the close as its acknowledgement.

**Fix.** It is closed once the request has been applied or has failed, which takes up to 3.5 s if a coordinator is silent.

**Test.** `WireProtocolTest.closesCancelConnectionOnlyAfterRequestIsApplied`.
