# A partition doubles a tenant's concurrency

- **Found by.** A model that read the code. The model that fixed the stalls reproduced it.
- **Symptom.** With `--tenant-concurrency acme=1`, two coordinators that each reach one worker run one query each. Answers are not affected.
- **Cause.** Each side evicts the other's worker, and lets its own count the slots.
- **Open.** No fix was attempted. Without a quorum, a side cannot tell a partition from a failure, so it could keep the limit only by refusing all of the tenant's queries whenever half of the workers are down.
- **Test.** `regression/hangs/partition_exceeds_tenant_concurrency.py`, an expected failure.
