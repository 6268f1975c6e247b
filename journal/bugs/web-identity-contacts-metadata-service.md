# A web identity asked the instance metadata service for its region

- **Found by.** A model that tested the connectors independently.
- **Symptom.** With `--s3-region` and without `--s3-instance-role`, a mock metadata service received two requests.
- **Cause.** The SDK's providers for web identities and role profiles build their own STS client, whose search for a region ends at that service. The unit test had set the two properties that prevent it.
- **Fix.** The node sets them itself: the region from `--s3-region` unless `AWS_REGION` is set, and no metadata service without `--s3-instance-role`. An STS client of our own would not have covered profiles.
- **Cost.** None.
- **Test.** `regression/lost_changes/web_identity_contacts_metadata_service.py`.
