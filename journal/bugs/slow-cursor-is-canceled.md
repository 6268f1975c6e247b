# A slow but steady cursor was canceled

**Found by.** A model that tested the system independently.

**Symptom.** A client that fetched every 0.25 s was canceled for taking no rows for 3 s.

**Cause.** Only taking a new chunk stopped the timer, not a fetch from the current one.

**Fix.** Every fetch resets it, and so does any progress of a full socket, as within one large row.

**Test.** `WireProtocolTest.keepsCursorWhoseClientFetchesSlowly` and `ReadTimerTest`.
