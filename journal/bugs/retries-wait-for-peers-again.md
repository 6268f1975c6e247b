# Each attempt waited for other workers' loads again

- **Found by.** The model that traced [the waits of a cold cluster](cold-heavy-query-exceeds-30-s.md).
- **Symptom.** A light query of all tenants took 24 to 44 s in three or more attempts, which deleted files had ended. Most of each attempt went to waits for loads that it then abandoned.
- **Cause.** The [deadline for loads](waits-for-peers-add-up.md) of 5 s began anew in each attempt. A scan may also stream only 16 million rows after it, and each shard of a table counted the same files again. So a scan of 6 million rows in six shards went back to waiting, for 7 to 9 s.
- **Fix.** A further attempt carries the query's age, which counts against the 5 s. It keeps at least 1 s, in which a copy from another owner can arrive. Files count once.
- **Cost.** The retry of an older query streams sooner, and does not cache those rows. A start message has a further byte, so the protocol has a new version.
- **Test.** `SlowPeerTest.countsEarlierAttemptsAgainstTheDeadline`; `LoadDeadlineTest`.
