# Recurring fragments retained their parameters outside the pool

- **Found by.** A model that tested release 0.4.0 independently.
- **Symptom.** Counts with a list parameter of 3.6 MB ended a worker of 128 MB after about 19 lists, with a nearly empty pool.
- **Cause.** `Precomputer` kept each fragment for an hour, and bounded only their number.
- **Fix.** It also bounds the plan and parameters of each, so that all together take at most a 32nd of the pool's size.
- **Cost.** A statement with over 64 KB of them is not precomputed. Its queries still compute and reuse states.
- **Test.** `regression/crashes/recurring_fragments_exhaust_worker_heap.py`.
