# A refusal by the rate limit had HTTP status 200

**Found by.** A model that tested the system independently.

**Symptom.** Clients and proxies that look at the status saw no refusal.

**Cause.** It was reported like a failed statement.

**Fix.** It has status 429.

**Test.** `HttpApiTest.refusesExcessQueriesWithStatus429`.
