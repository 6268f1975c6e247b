# Idle cursors can leave no way for a light query's result of 330 kB

- **Found by.** A model that reviewed the admission fixes independently, as a lead.
- **Symptom.** On nodes of 256 MB, 24 idle cursors held 82% of the worker's pool, and 42 more had unread results of 330 kB. A further query with such a result timed out. Without those 42 it answered.
- **Cause.** On a full worker the query starts in the headroom, so its result must be [held back](large-light-result-waits-behind-heavy.md) beyond the window of 256 kB. Complete results keep their part of `HoldBackBudget` until their clients read them. The query then queues for the streaming share, which is closed while idle attempts hold half of the pool.
- **Fix.** The share is gone. Idle cursors spool their results, or are aborted, when others need their memory. See [the arbitrator](../memory-arbitrator.md).
- **Test.** `regression/hangs/idle_cursors_fill_hold_back_budget.py`.
