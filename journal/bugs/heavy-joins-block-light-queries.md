# Running joins blocked light queries

- **Found by.** A model that tested the admission fixes independently.
- **Symptom.** Once running joins held nearly 80% of a worker's pool, a light query waited in admission until its `statement_timeout`, also on ab44bb69.
- **Cause.** The pool admitted an attempt only while queries held less than 80% of it, and running joins may grow to that limit. The 4% for small queries was taken by small joins. A heavy attempt at the head of a queue also kept light ones behind it.
- **Fix.** A queued short attempt also waits for one of two budgets above that limit, and takes what comes first. Attempts that scan few rows have their own, and a tenant gets a quarter of each. The coordinator stops an attempt there that passes 2.1 s of CPU time before it has delivered a row, and queues it as a long one. Its prediction of a wait keeps small scans apart from large ones.
- **Failed attempt.** Without that stop and the separate budget, the seventh join, which was predicted to be short, took its tenant's share and kept it.
- **Cost.** Up to 9% of the pool leaves the 20% that running queries have for required memory. A stopped attempt loses 2.1 s of work. The grant message has one more byte. Large results have [rules of their own](large-light-result-waits-behind-heavy.md).
- **Later.** With the pool at 93%, the script once measured 2,037 ms. The inferred cause: a join leaves its table only after its current batch, and the request counted on that spill for all of its 2 s. A light request now preempts after 1.5 s. A unit test shows that wait; the script did not reach the state again.
- **Test.** `regression/hangs/heavy_joins_block_light_queries.py`, and two cases of `AdmissionTest`. The script took the longest wait of all the tenant's queries; it now takes that of the light ones and also fails on their timeout, because the joins are meant to queue.
