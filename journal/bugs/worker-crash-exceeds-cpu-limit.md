# A worker's crash made a query exceed its CPU limit

**Found by.** A model that tested the system independently.

**Symptom.** A query that needs two thirds of `--max-query-cpu-time` failed with the permanent 53400 after its worker was killed halfway.

**Cause.** The limit applied to the sum of all attempts.

**Fix.** It applies to each attempt, like the one on scanned rows. The limit on attempts bounds the sum.

**Test.** `RetryLimitsTest.countsNoLostAttemptTowardCpuLimit`.
