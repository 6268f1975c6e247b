# A partition doubles a tenant's concurrency

- **Found by.** A model that read the code. The model that fixed the stalls reproduced it.
- **Symptom.** With `--tenant-concurrency acme=1`, two coordinators that each reach one worker run one query each. Answers are not affected.
- **Cause.** Each side evicts the other's worker, and lets its own count the slots.
- **Open.** Each side sees exactly what it would if the other machine had lost power. Three rules were considered, and none was built:

  | Rule | Why not |
  |---|---|
  | Only the side with most workers grants slots; the lowest node id breaks a tie | After the loss of the winning machine of two, the survivor would serve no limited tenant. That breaks the promise of a failover within 30 s. |
  | The same, only while a coordinator is missing too | The lost machine usually has one. |
  | Each side allows its share of the limit | A limit of 1 has no halves. |

  Where the sides share no worker, none runs more of the tenant's queries than the limit.
- **Test.** `regression/hangs/partition_exceeds_tenant_concurrency.py`, an expected failure.
