# Token times that overflow had no test

**Found by.** A review of the recorded failures.

**Symptom.** None in this release: the fix for an `exp` or `nbf` that overflows in milliseconds had not been tested independently.

**Cause.** The library multiplies seconds by 1,000 without a check.

**Fix.** None was needed. 24 signed tokens with wrapping, infinite, null, textual and borderline times are all refused.

**Test.** `TokenVerifierTest.refusesTimesOutsideTheirValidity`
