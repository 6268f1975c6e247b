# Clients without credentials took the sessions' memory

**Found by.** A model that tested the system independently.

**Symptom.** Incomplete HTTP bodies without credentials made authenticated users' prepared statements fail with 53200.

**Cause.** A body was reserved as it arrived, and authenticated after its last byte.

**Fix.** A body that may exceed 10,000 bytes is read only after its headers are authenticated. One tenant can no longer take all of that
memory either.

**Test.** `SecurityTest.refusesUnauthenticatedRequestBeforeItsBody`.
