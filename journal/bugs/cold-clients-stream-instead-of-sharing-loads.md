# Simultaneous cold queries each decoded the table

- **Found by.** A model that tested the fixes of cold queries independently.
- **Symptom.** 32 queries of all tenants in 12 million unsorted rows all timed out after 40 s on four cold workers, which had read 5.4 GB of a table of 146 MB. Without a disk tier, so did 193 of 200 queries of one tenant. There was no fault.
- **Cause.** The [deadline for loads](waits-for-peers-add-up.md) let every scan stream after 5 s. In a burst, the scans wait for each other's shared loads and not for a slow worker, so each stream added work.
- **Fix.** A worker counts the queries with an open scan that has needed files. While there are over four, none streams because of that deadline. The finder's two cases then took 24 and 17 s, and read 714 and 147 MB, in one run each on four cores.
- **Cost.** With over four cold queries on a worker, the waits for a slow peer add up again.
- **Test.** `SlowPeerTest.boundsTheSumOfAScansWaitsForLoadsFromPeersUnlessManyQueriesShareThem`.
