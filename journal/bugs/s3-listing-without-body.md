# An S3 listing that ended after its headers gave XX000

Found by a model that tested the system independently. The table's queries failed until the next refresh.

**Cause.** The SDK throws `UncheckedIOException` there, which was not caught and so counted as permanent.

**Fix.** All S3 calls report it as 58030, so the previous snapshot serves.

**Test.** `S3FaultTest.reportsListingWithoutItsBodyAsReadError`.
