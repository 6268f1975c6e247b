# Two versions of an S3 object were mixed

Found by a model that tested the system independently. On a server that ignores `If-Match`, one query read a column of each version.

**Cause.** Only the length of a reply was checked.

**Fix.** A reply whose entity tag differs from the listed one gives 58P01. The test showed a second bug: the SDK wraps an exception of the response handler
twice, so a reply of another length gave the permanent 58030 instead of a retry.

**Test.** `S3FaultTest.rejectsOtherVersionIfServerIgnoresCondition`.
