# A tenant's weight does not hold against shorter queries

- **Found by.** A model that tested hangs independently.
- **Symptom.** Two long queries of weight 3 get about the floor of the lowest level beside 30 clients of weight 1.
- **Cause.** The scheduler chooses a level before a tenant.
- **Fix.** Every 20 ms of each thread, `TenantShares` compares a tenant's CPU time with that of the waiting tenants of a greater weight. While its excess is above 0.5 s for each thread, its queries run at the lowest level, where the weights decide. The script then measured 75%.
- **Rejected.** Choosing the tenant before the level, or raising the level of the tenant that is behind: its heavy queries would delay every other tenant's light ones. Comparing tenants of equal weight too: beside one heavy query at its floor, any tenant with over a sixth of a node would lose its priority under the default settings. Between those, shorter queries still go first, and long ones keep their floor.
- **Cost.** None without weights. With them, a sort of the active tenants in each period. A tenant beyond its share has the latency of the lowest level.
- **Test.** `regression/hangs/tenant_weight_is_ignored_across_levels.py`, and `SchedulingPolicyTest.tenantOfGreaterWeightKeepsItsShareBesideShortQueries`.
