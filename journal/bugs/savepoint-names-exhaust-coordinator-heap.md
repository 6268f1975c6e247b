# Savepoints ended a coordinator

**Found by.** A model that tested the system independently.

**Symptom.** 1,000 savepoints with names of 1 MB exhausted a heap of 512 MB.

**Cause.** Only the number of savepoints was limited. Settings, of which each savepoint and portal can keep its own version, were not
reserved either.

**Fix.** Savepoints reserve their names and settings, and sessions and portals their settings.

**Test.** `ClientMemoryTest`, and `regression/crashes/client_memory_is_reserved.py`, which compares the live heap with the reservations.
