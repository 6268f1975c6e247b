# Throttled S3 reads lost their retries

Found by a model that tested the system independently. In a cold scan of 300 files under 503 SlowDown, reads failed after 1 or 2 attempts instead of 4.

**Cause.** The SDK's circuit breaker has one token bucket for the client, which about 100 retries empty.

**Fix.** The circuit breaker is off. The backoff and the limit of 25 s remain, so an outage now costs up to 4 requests for each read.

**Test.** `S3FaultTest.retriesEachOfManyThrottledReads`.
