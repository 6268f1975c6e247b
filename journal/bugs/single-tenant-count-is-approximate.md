# A count of one tenant was approximate

**Found by** a model that tested the system independently.

**Symptom.** `approx_count_distinct` gave 19,919 for 20,000 under `1 = tenant_id`, `= ANY ($1)` or a filter above a union.

**Cause.** Only `column = value` on the scan's own column was recognized.

**Fix.** `TenantSelection` simplifies each condition, follows the tenant column through projections, unions and equalities, and accepts lists, subqueries and
outer columns as values. A plan does not know an array's length, so lists of several tenants are now counted exactly too; the cost was not measured.

**Test.** `logic/approximate_counts.test`.
