# A paused coordinator ended a worker

**Found by.** A model that tested the system independently.

**Symptom.** 72 queries with one row of 6 MB each exhausted a worker's heap while their coordinator was paused.

**Cause.** An attempt released its memory at its end, while its chunks still waited in the link's queue. A closed exchange did the same with
its frames.

**Fix.** `ResultSender` and `FrameSender` keep those bytes reserved until the transport has written or dropped them. Other attempts then
wait for admission or fail with 53200.

**Test.** `ResultMemoryTest.reservesRowWhileItWaitsForPausedCoordinator`.
