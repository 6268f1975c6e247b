# A tenant scan's waits for extracts added up

- **Found by.** The model that traced [the waits of a cold cluster](cold-heavy-query-exceeds-30-s.md).
- **Symptom.** Scans of one tenant lasted 10 to 21 s, nearly all of it waits for up to 76 extracts. Scans of the same files that streamed took under a second.
- **Cause.** The [deadline for loads](waits-for-peers-add-up.md) did not cover extracts. Each had a timeout of its own, which a reply in 0.5 s never reached.
- **Fix.** Unless the scan is contended, they share that deadline and its 16 million rows. A reply that is outstanding at the deadline is abandoned.
- **Regression.** At first contended scans streamed too. A model that tested the fix found that none of 200 simultaneous cold queries of 32 million unsorted rows then ended in 90 s, against all in 24 s before: each decoded the files for itself. Its script now ends in 22 s, in one run. So the waits of contended scans still add up.
- **Cost.** An uncontended cold scan that lasts over 5 s decodes chunks that the disk fill decodes too. In that run the workers read 8 times the size of the table; the earlier amount was not measured.
- **Test.** `ClusterFillTest.boundsTheSumOfAScansWaitsForExtractsUnlessManyScansShareThem`.
