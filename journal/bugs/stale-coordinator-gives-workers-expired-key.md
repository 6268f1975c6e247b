# A stale coordinator gave workers an expired key

**Found by.** A model that tested Iceberg catalogs independently.

**Symptom.** While one coordinator could not reach the catalog, queries of the other failed with 58030 (ExpiredToken).

**Cause.** A worker took the first reply of any coordinator, and gave up if a second request returned the rejected key again.

**Fix.** After a rejection, a worker accepts only a key that S3 has not rejected for this request, and fails once no coordinator has
another. This needs no expiration time, which catalogs may omit.

**Cost.** After a rejection, a worker may ask each coordinator for a key.

**Test.** `regression/errors/stale_coordinator_gives_workers_expired_key.py`
