# Two seconds of 503 from a catalog expired tables half a minute later

- **Found by.** A model that tested the system independently. The finder's script is `short_catalog_outage_expires_tables.py`.
- **Cause.** The pacer took the few successes of a mostly idle window for the catalog's limit, and then raised the rate by 5% a second.
- **Fix.** The rate grows slowly only for 8 s after the catalog has shown a limit: by throttling twice within that time, with a success in between. While it accepts nothing, it gets one request a second.
- **Cost.** A catalog with a real limit refuses one more burst before the rate settles.
- **Limit.** A steady share of random 503s still looked like a limit, [until later](random-refusals-count-as-rate-limit.md).
- **Test.** `RequestPacerTest.recoversFromOutageThatInterruptsBurst`.
