# A catalog's rate limit multiplied the request rate, and tables expired

- **Cause.** Each table was polled on its own, and iceberg-core retried each request five times. Which requests were accepted was random, so some tables lost every time.
- **Fix.** All requests of a coordinator pass one `RequestPacer`. After a 429 or 503 it spaces them at 80% of the rate that the catalog has just accepted, and probes upwards by 5% a second.
  Requests start in order, retries first. iceberg-core keeps the one retry that it requires, which honors `Retry-After`.
- **Test.** `RequestPacerTest` and `RestCatalogClientTest`.

One run each of 300 tables for 50 s, against a mock:

| Catalog | Requests a second | Expired tables |
|---|---|---|
| 429 above 30 a second, before | 200 | 55 |
| The same, paced | 38 | 0 |
| 503 without `Retry-After` above 20 a second, paced | 32 | 0 |

- **What failed.** The first version lowered the rate at every refusal. A quota of one second refuses the next requests too, so a simulated client got only 38% of a limit of 200 a second. Now the rate falls at most once a second.
- **Rejected.** A fixed limit of concurrent requests lets a few slow tables delay all others, also on a catalog without a limit.
- **Limit.** A catalog whose limit cannot refresh all tables within `--max-staleness` still expires some.
