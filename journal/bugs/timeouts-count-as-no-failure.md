# Timeouts counted as no failure

**Found by.** A model that tested the system independently.

**Symptom.** A tenant whose queries all timed out had no failed query in the console.

**Cause.** Every 57014 counted as a cancellation.

**Fix.** `statement_timeout` and `--client-read-timeout` give the state `failed`, with the same SQLSTATE.

**Test.** `MonitoringTest.countsTimeoutAsFailureOfTenant`.
