# A node with both roles was ready without a warm-up

- **Found by.** A model that tested the operator's tools independently, as a lead.
- **Symptom.** Beside another coordinator, a restarted node answered `/ready` after 3.7 s with both roles, and after 14.4 s as a worker. A rolling restart could therefore leave all caches cold.
- **Cause.** Its readiness was only that of its coordinator. That coordinator is also new and knows no hot column, so its advice could end the warm-up before another's arrived.
- **Fix.** Readiness includes the warm-up. A node that joins other coordinators waits up to 3 s for their advice.
- **Cost.** A load balancer sends such a node no clients during its warm-up, although its coordinator could serve them. A single node has no warm-up, as before.
- **Test.** `regression/operation/node_with_both_roles_skips_warm_up.py`.
