# States over the groups of another aggregation retained unaccounted parameters

- **Found by.** A model that tested release 0.4.0 independently. The finder's script is `subtracted_states_exhaust_worker_heap.py`.
- **Symptom.** A funnel with a list parameter of 2 MB ended a worker of 128 MB after about 33 lists. Each entry reserved 1.6 kB.
- **Cause.** The key of such a state contains that of its base state, and counted 128 bytes for it.
- **Fix.** A key's size includes the keys in it.
- **Cost.** While both entries exist, their parameters are counted twice.
- **Test.** `StateCacheTest.chargesAnEntryForTheParametersOfItsBaseKey`.
