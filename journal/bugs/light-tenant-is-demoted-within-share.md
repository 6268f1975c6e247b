# A tenant within its share lost its priority

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** Beside 24 heavy tenants of weight 2 on one thread, the median of a tenant of weight 1 rose from 8 to 180 ms after a minute. It used 0.7% of the CPU time, and its share was 2%.
- **Cause.** The [shares across levels](tenant-weight-is-ignored-across-levels.md) followed the least served of the waiting tenants of a greater weight. With more of them than a period has turns, that one had no CPU time in any period.
- **Fix.** The share follows their total CPU time and their total weight.
- **Cost.** Where one tenant of a greater weight takes CPU time from another of the same weight, lesser tenants are compared with their average.
- **Test.** `SchedulingPolicyTest.tenantWithinItsShareKeepsItsPriorityBesideMoreTenantsThanAPeriodHasTurns`.
