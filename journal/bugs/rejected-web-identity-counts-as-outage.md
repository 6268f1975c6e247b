# A web identity that STS rejects counts as an outage

Open.

- **Found by.** A model that tested recent fixes independently.
- **Symptom.** With an expired token file or a role that does not trust the identity, a coordinator starts without its S3 schema. `cluster restart` replaces a working worker by one that cannot read S3.
- **Cause.** The start and the restart's check recognize only rejections by S3.
- **Rejected fix.** The SDK's chain of providers reports each provider's failure only as text, and STS also uses status 400 for throttling and for an unreachable identity provider. Calling the providers one by one would keep the error code. That is untried.
- **Workaround.** Test the identity with `aws sts get-caller-identity` before a restart.
- **Test.** `regression/operation/rejected_web_identity_counts_as_outage.py`, an expected failure.
