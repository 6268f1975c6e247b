# One failed token renewal ended all refreshes

Found by a model that tested the system independently. After a REST catalog's outage of 8 s, each request got 401 until the coordinator restarted.

**Cause.** iceberg-core schedules a renewal only after a successful one.

**Fix.** A 401 replaces the session and repeats the request. If that is refused too, the table fails at once with 42501.

**Test.** `RestCatalogClientTest.requestsNewTokenAfterRejection`.
