# Another tenant's long execution removed the light mark

- **Found by.** A model that tested the clients independently.
- **Symptom.** After one execution of 1.4 s by another tenant with another parameter, a query of 0.3 s took 12 to 14 times its idle latency beside heavy joins, instead of 1.2 times.
- **Cause.** The first fix for [heavy joins](heavy-joins-are-marked-light.md) let each completion overwrite a row limit that all tenants share.
- **Fix.** The limit never falls.
- **Cost.** An execution of just over 1 s stays marked until the learned work per row predicts that. That was not measured.
- **Test.** `QueryPlacerTest.keepsLightPredictionAfterLongExecutionOfOtherTenant`.
