# The disk fill never retried the rows that it had given up on

- **Found by.** A model's check of recorded requests under faults.
- **Symptom.** A worker that had restarted just before a partition still had `fill_percent` 91 a minute after the last fault.
- **Cause.** The fill gives up on an item after about 10 s of failing loads, and only a new pass took it up again.
- **Fix.** It retries them after 10 s, and doubles that delay up to eight times in all.
- **Cost.** The loads of a file that stays unreadable are repeated that often.
- **Test.** `ClusterFillTest.retriesWhatTheFillHasGivenUpWhileItsPeersWereBusy`.
