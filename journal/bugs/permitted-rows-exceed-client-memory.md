# Permitted rows exceeded the memory for results

**Found by.** A model that tested the fix for stalled clients independently.

**Symptom.** After results had become reserved, one client on an idle cluster got 53200 for rows of 12 MB that followed short ones.

**Cause.** Credit counted chunks, so a window that had been sized for short rows admitted eleven large ones.

**Fix.** A chunk above 256 kB uses the whole window, which returns only when the client has begun to take it. A result thus holds at most
two. Such a chunk is no longer held back for an unnoticed retry, and each costs a round trip.

**Test.** `ResultMemoryTest.sendsLargeRowsOnlyAsClientTakesThem`.
