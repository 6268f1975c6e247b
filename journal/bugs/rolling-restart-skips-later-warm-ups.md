# A rolling restart skips the warm-up of later nodes

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** Of three nodes with both roles, the first two were ready 10 s after their ports opened, and the last at once, with a cold cache. Depending on a race, earlier ones were too.
- **Cause.** Only cache misses told a coordinator the hot columns, and a worker that has warmed up has none. A restarted coordinator therefore advised none, and the first advice ended a warm-up.
- **Fix.** When a worker gets a coordinator's complete advice, it reports to each coordinator the hot columns that only the others have advised. Advice without hot columns ends a warm-up only when all remote coordinators have sent such advice, or after 3 s. The protocol is unchanged.
- **Cost.** Every node of a rolling restart takes its 10 to 90 s. If no column is hot and a coordinator is absent, a worker is ready 3 s later.
- **Test.** `CacheAgentTest` and `regression/operation/rolling_restart_skips_later_warm_ups.py`. On a busy machine the 3 s can pass without remote advice, so the script restarts a node again if it was ready after 3 to 10 s. It fails after five such starts, or one below 3 s. It measures from the opening of the internal port, so a slow JVM start does not count as a warm-up.
