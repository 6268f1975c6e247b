# Slow workers discarded heavy attempts that had nearly ended

- **Found by.** The model that traced [the waits of a cold cluster](cold-heavy-query-exceeds-30-s.md#second-traces).
- **Symptom.** A query of all tenants had no row for 43 s. It was started again three times because of slow workers, each time after it had scanned over 5 million rows, and its last attempt needed 5.2 million.
- **Cause.** The rule that [leaves a slow last owner](slow-last-owner-prolongs-queries.md) replaced a heavy attempt after 4 s, however little that worker had left to do. Under overload one worker after another is slow. In two of the three replacements, every worker had scanned over 80% of its rows.
- **Fix.** The rule for ejected workers applies: if each slow worker has scanned 70% of its rows, the attempt first gets as much time again as the query has had.
- **Cost.** An attempt that does most of its work after its scan stays that much longer on a worker that remains slow. The fix does not make the check pass.
- **Test.** `SlowWorkerTest.keepsAHeavyAttemptThatHasScannedItsRowsOnASlowLastOwnerUntilItIsOverdue`.
