# A silent STS endpoint held a query for 52 s

- **Found by.** A model that tested the system independently.
- **Symptom.** A read that had to renew its credentials outlasted the 25 s of an S3 call.
- **Cause.** The SDK builds its own STS client for a web identity or a role, with its default timeouts and retries.
- **Fix.** Credentials are resolved on a virtual thread, which is interrupted after 15 s. The read then fails with 58030.
- **Cost.** A virtual thread for each S3 request; not measured.
- **Test.** `WebIdentityTest.failsReadIfStsIsSilent`.
