# A coordinator started with an expired catalog token

- **Found by.** A model that tested recent fixes independently.
- **Symptom.** A REST catalog in `--schemas` answered 419 for `ICEBERG_TOKEN`. The coordinator became ready, and that schema's queries gave 72000.
- **Cause.** iceberg-core has no exception class for 419. Only the renewal of a session recognized its message.
- **Fix.** The start uses the same test. For a running node the reply remains an outage.
- **Cost.** A coordinator does not start until its token is renewed.
- **Test.** `regression/operation/expired_catalog_token_counts_as_outage.py`.
