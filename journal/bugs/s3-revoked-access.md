# Revoked S3 access counted as transient

Found by a model that tested the system independently. Queries returned cached rows for 35 s, and then the retryable 72000.

**Cause.** Every failure of a listing was 58030.

**Fix.** A listing that gets 401 or 403 fails the table at once with 42501, unless the cause is a skewed clock. So does a local table directory without read
permission. A denied read of one object stays 58030, because S3 also answers 403 for some missing keys.

**Test.** `S3FaultTest.reportsDeniedListingAsPermanent`.
