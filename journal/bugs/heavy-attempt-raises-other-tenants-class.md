# One tenant's heavy attempt took the short class from other tenants

- **Found by.** A model that reviewed admission, as a lead. It was confirmed in the cost model, and not on a cluster.
- **Symptom.** After one tenant ran a statement with costly parameters, other tenants' attempts of that shape and a similar row count were admitted as medium ones.
- **Cause.** `CostModel` kept one row count for each shape, from which attempts are not short.
- **Fix.** It keeps one for each of up to 64 tenants. The cost per row, which completed attempts adjust gradually, is still shared.
- **Cost.** Each tenant's first heavy attempt of a shape starts as a short one. Not measured.
- **Test.** `QueryPlacerTest.heavyAttemptRaisesOnlyItsOwnTenantsClass`.
