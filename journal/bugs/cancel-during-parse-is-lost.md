# A cancellation during Parse was lost

**Found by.** A model that tested the system independently.

**Symptom.** A CancelRequest that arrived while a statement was being described had no effect, and the query then ran. `statement_timeout`
did not bound Parse.

**Cause.** A request stopped only a running portal.

**Fix.** A request applies to whatever the connection is doing, unless it has been idle since the request arrived. Describing has the
statement's timeout, and its planning stops with it.

**Test.** `WireProtocolTest.cancelsParseByRequestOrTimeout`.
