# A steady share of 503 replies counted as a rate limit

- **Found by.** It was a known issue.
- **Cause.** The pacer lowered its rate by a fifth in every second with a refusal. Refusals that do not depend on the rate drove it down to a few requests a second, too few to refresh many tables.
- **Fix.** A limit explains no refusal below the rate that the catalog has just accepted. For 8 s after such a refusal, the rate falls only after eight refusals in a row.
- **Failed attempt.** Requiring two refusals for each success within 2 s, instead of eight in a row, sent too many requests into an outage: `recoversQuicklyAfterOutage` failed.
- **Cost.** A limit that falls, as when another client shares it, is followed up to 8 s later.
- **Test.** `RequestPacerTest.keepsRateDespiteSteadyShareOfRefusals` and `followsLimitThatFalls`.
