# A tenant scan's waits for extracts added up

- **Found by.** The model that traced [the waits of a cold cluster](cold-heavy-query-exceeds-30-s.md).
- **Symptom.** Scans of one tenant lasted 10 to 21 s, nearly all of it waits for up to 76 extracts. Scans of the same files that streamed took under a second.
- **Cause.** The [deadline for loads](waits-for-peers-add-up.md) did not cover extracts. Each had a timeout of its own, which a reply in 0.5 s never reached.
- **Fix.** They share that deadline and its 16 million rows. A reply that is outstanding at the deadline is abandoned.
- **Cost.** A cold scan that lasts over 5 s decodes chunks that the disk fill decodes too. The effect on the query rate of a large cold cluster was not measured.
- **Test.** `ClusterFillTest.boundsTheSumOfAScansWaitsForExtracts`.
