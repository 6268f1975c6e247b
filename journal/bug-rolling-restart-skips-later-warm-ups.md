# A rolling restart skips the warm-up of later nodes

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** Of three nodes with both roles, the first two were ready 10 s after their ports opened, and the last at once, with a cold cache. Depending on a race, earlier ones were too.
- **Cause.** Only cache misses told a coordinator the hot columns, and a worker that has warmed up has none. A restarted coordinator therefore advised none, and the first advice ended a warm-up.
- **Status.** Open. The script passed with a change that is not included: workers forward the other coordinators' hot columns to a coordinator that they join, and advice without hot columns ends a warm-up only when all coordinators have sent it, or after 3 s.
- **Test.** `regression/operation/rolling_restart_skips_later_warm_ups.py`, an expected failure.
