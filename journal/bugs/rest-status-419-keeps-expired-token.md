# A token that got status 419 was never replaced

- **Found by.** A model that tested the system independently.
- **Symptom.** After an outage of the token endpoint, all tables of a catalog that answers 419 instead of 401 stayed at 72000.
- **Cause.** Only 401 opened a new session.
- **Fix.** 419 does too.
- **Test.** `RestCatalogClientTest.requestsNewTokenAfterAuthenticationTimeout`.
