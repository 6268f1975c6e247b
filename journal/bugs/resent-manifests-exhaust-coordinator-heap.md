# Queries of a table with many files sent all its manifests again

- **Found by.** A model that tested the connectors independently.
- **Symptom.** 100 concurrent light queries of a table with 40,000 files ended a coordinator of 128 MB.
- **Cause.** The manifests exceeded the session's dictionary, so each start message cleared it and carried all of them, without a reservation.
- **Fix.** Start messages are reserved, and the dictionary is cleared only when a query needs a manifest that it lacks. A warm query of that table went from 0.16 s to 0.02 s.
- **Cost.** A worker can hold twice the dictionary's limit and one message for each coordinator.
- **Test.** `StartCodecTest.keepsManifestsAboveTheLimitWhileNoOtherIsNeeded`, `regression/crashes/resent_manifests_exhaust_coordinator_heap.py`.
