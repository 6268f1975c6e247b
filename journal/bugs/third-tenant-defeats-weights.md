# A third tenant defeats the weights of two others

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** On one thread, a tenant of weight 1 with short queries had 1.05 times the CPU time of a tenant of weight 2 with long ones, instead of half, once another tenant of weight 2 sent short queries.
- **Cause.** A tenant is compared with the mean of the waiting tenants of greater weights. The short queries of one of those overtake the long ones of the other, and raise that mean.
- **Attempts.** Comparing with the least served of them [demoted tenants within their share](light-tenant-is-demoted-within-share.md). A comparison over many periods was not tried.
- **Status.** Open.
- **Test.** `regression/hangs/third_tenant_defeats_weights.py`, an expected failure.
