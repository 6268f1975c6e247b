# A light query waited for admission behind heavy ones

- **Found by.** A model that tested the system independently.
- **Symptom.** A query of 20 ms over 5 million rows stayed queued for its whole timeout beside 12 heavy joins.
- **Cause.** The queue was chosen by the size of the minimum, which grows with the scanned rows, and heavy queries held the budget of large minimums.
- **Fix.** A short attempt that would wait for the large minimums took its minimum from a third budget, which the [headroom for short attempts](heavy-joins-block-light-queries.md) has since replaced. [Capping its minimum](short-attempts-fill-small-budget.md) failed.
- **Cost.** See that entry.
- **Test.** `regression/hangs/light_query_waits_behind_heavy.py`.
