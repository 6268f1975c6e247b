# Some statements that failed over HTTP were not recorded

- **Found by.** A model that tested the console independently, in Chromium.
- **Symptom.** A failed `SHOW` or `SET`, a request with two statements and one with a bad `settings` value were in neither the query list nor the query log.
- **Cause.** `QueryEndpoint` sent the errors of its own steps without recording them.
- **Fix.** Every failure of a statement after the body is parsed is recorded once, by the gateway or by `refuseStatement`.
- **Cost.** A request whose settings are refused is listed with its user's default tenant.
- **Test.** `StatusApiTest.listsRefusedHttpStatementOnce`.
