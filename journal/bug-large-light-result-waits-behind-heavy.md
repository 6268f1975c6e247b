# A light query's large result waits behind heavy queries

- **Found by.** A model that reviewed the admission fixes independently.
- **Symptom.** Beside 60 heavy joins and no cursor, a query of 5,000 rows timed out.
- **Cause.** The [fix for idle cursors](bug-idle-cursors-of-many-tenants.md) takes every result above 256 kB out of the headroom.
- **Open.** Doing so only while idle attempts hold 60% of the pool passed the script in one of two runs, and failed `AdmissionTest.limitsTheMemoryOfATenantsQueriesTogether` with a peak of 64 MB, for a cause that was not found.
- **Test.** `regression/hangs/large_light_result_waits_behind_heavy.py`, which is expected to fail.
