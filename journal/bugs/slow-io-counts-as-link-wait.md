# Slow I/O counted as a wait for links

- **Found by.** A model that reviewed the earlier fixes.
- **Symptom.** A query on ten workers with slow disks failed with 08006 at the first reset of a connection. No release had this.
- **Cause.** [`StallTracker`](links-drop-data.md) took any time without new CPU time as a wait for links. Time that a client takes was never counted.
- **Fix.** It counts only gaps in the workers' reports, which continue while an attempt waits for a thread or for its own I/O.
- **Failed attempt.** Counting every wait for storage as progress made `links_drop_data.py` take 31 to 40 s, because a load waits for the extracts of other workers.
- **Cost.** While any load of a worker waits for a peer, its scans' waits for storage still count as waits for links.
- **Test.** `RetryLimitsTest.countsNoWaitForSlowDisksAsAWaitForLinks`.
- **A lead that did not reproduce.** It said that a heavy query on more than 8 workers fails after 25 s of such waits without any fault. The limit applies only after a worker has reported a failed link. On ten workers with S3 reads of 4 s, a cold scan completed in one attempt of 53 s, and another in two attempts when a worker was killed after 16 s. A reset link during a wait for extracts was not tried.
