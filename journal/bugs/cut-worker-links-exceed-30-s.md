# Cut links between workers held a query for 52 s

**Found by.** A model that tested the system independently.

**Symptom.** With five workers cut off from each other, queries ended after 36 to 52 s.

**Cause.** Each attempt waited 8 s for its links and excluded only one worker, and retries were bounded in number, not in time.

**Fix.** Consecutive waits for links add up. If another would exceed 20 s, a light query runs as one instance, which needs no such link. For a heavy query the bound is 25 s; on more than eight workers it then fails with 08006, where it used to go on for up to eight attempts.
Resetting the sum after a short wait was tried and gave 32 s: a link that an earlier attempt has dialed fails early.

**Test.** `RetryLimitsTest.endsWithinThirtySecondsIfAllWorkersAreCutFromEachOther`.
