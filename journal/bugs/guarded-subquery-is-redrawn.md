# A guarded subquery with `random()` was drawn for each outer row

- **Found by.** A model that tested the system independently.
- **Symptom.** `pinned OR id IN (SELECT id ... ORDER BY random() / weight LIMIT 100)` kept 79 rows, as in the release.
- **Cause.** The guard of the division made the subquery correlated, and a correlated volatile subquery runs for each outer row.
- **Fix.** An uncorrelated volatile plan gets no guard. Ignoring the guard's flag as a correlation was rejected: within another correlated subquery, the flag itself is correlated.
- **Cost.** Such a subquery [can raise an error](unneeded-subquery-fails.md) although no row needs it.
- **Test.** `logic/subquery_guards.test`.
