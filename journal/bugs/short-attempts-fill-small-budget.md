# Heavy joins that were predicted to be short blocked small queries

- **Found by.** A model that tested the admission fixes independently.
- **Symptom.** Beside 48 such joins on a node of 256 MB, another tenant's query of 1,000 rows timed out in the queue. No release had this at that size.
- **Cause.** The first fix for [light queries behind heavy ones](light-query-waits-behind-heavy.md) capped the minimums of short attempts, which moved them into the budget of small ones.
- **Fix.** The cap is gone, and such attempts have a budget of their own.
- **Cost.** See that entry.
- **Test.** `regression/hangs/short_attempts_fill_small_budget.py`.
